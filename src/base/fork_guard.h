// Keeps a program's fork() from copying the locks and the connections of the client libraries.
#pragma once

namespace pagestore {

// Until this call, guards have no effect. The client libraries make it once, when they are loaded.
// Nodes and commands do not, because their children use neither.
void enable_fork_guards();

// fork() waits while any thread has a guard. Hold one during each call into OpenSSL, and during the
// initialization of a function-local static, whose locks would otherwise stay taken in the child.
// Guards may be nested, but not in a coroutine.
class ForkGuard {
 public:
  ForkGuard();
  ForkGuard(const ForkGuard&) = delete;
  ~ForkGuard();

 private:
  bool holds_lock_;
};

// Use this under a guard instead of pthread_atfork, whose handler a waiting fork() would omit.
void register_child_handler(void (*handler)());

// A forked child gets an unconnected socket under this descriptor, so the connection ends when this
// process closes it or exits. Call it under the guard under which the socket was created.
void disconnect_socket_in_children(int descriptor);

}  // namespace pagestore
