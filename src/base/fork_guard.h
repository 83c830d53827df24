// Keeps a program's fork() from copying the locks and the connections of the client libraries.
#pragma once

namespace pagestore {

// Until the first call, the rest of this file has no effect. Nodes and commands do not call it,
// because their children use neither.
void enable_fork_guards();

// fork() waits while any thread has a guard. Hold one during each call into OpenSSL, whose global
// locks would otherwise stay taken in the child. Guards may be nested, but not in a coroutine.
class ForkGuard {
 public:
  ForkGuard();
  ForkGuard(const ForkGuard&) = delete;
  ~ForkGuard();

 private:
  bool holds_lock_;
};

// A forked child gets an unconnected socket under this descriptor, so the connection ends when this
// process closes it or exits. Call it under the guard under which the socket was created.
void disconnect_socket_in_children(int descriptor);

}  // namespace pagestore
