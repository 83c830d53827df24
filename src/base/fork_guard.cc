#include "base/fork_guard.h"

#include <fcntl.h>
#include <pthread.h>
#include <sys/socket.h>
#include <unistd.h>

#include <atomic>
#include <cstdint>
#include <map>
#include <mutex>
#include <vector>

namespace pagestore {
namespace {

// Prefers fork(), which overlapping guards would otherwise delay without end.
constexpr pthread_rwlock_t kInitialLock = PTHREAD_RWLOCK_WRITER_NONRECURSIVE_INITIALIZER_NP;

pthread_rwlock_t fork_lock = kInitialLock;
std::atomic<bool> is_enabled = false;
thread_local bool has_guard = false;

// These three are only used under a guard.
std::mutex state_mutex;
// An entry outlives its socket, and the cookie shows that.
std::map<int, uint64_t>* cookies_by_descriptor = nullptr;
std::vector<void (*)()>* child_handlers = nullptr;

// Returns a number that the kernel gives to no other socket, or 0 for any other descriptor.
uint64_t get_socket_cookie(int descriptor) {
  uint64_t cookie = 0;
  socklen_t size = sizeof(cookie);
  return ::getsockopt(descriptor, SOL_SOCKET, SO_COOKIE, &cookie, &size) == 0 ? cookie : 0;
}

void reset_in_child() {
  fork_lock = kInitialLock;
  // The descriptors stay taken, because the inherited objects still have their numbers.
  const int unconnected_socket = ::socket(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0);
  for (const auto& [descriptor, cookie] : *cookies_by_descriptor) {
    if (cookie != 0 && get_socket_cookie(descriptor) == cookie) {
      ::dup3(unconnected_socket, descriptor, O_CLOEXEC);
    }
  }
  ::close(unconnected_socket);
  for (const auto handler : *child_handlers) handler();
}

}  // namespace

void enable_fork_guards() {
  cookies_by_descriptor = new std::map<int, uint64_t>;
  child_handlers = new std::vector<void (*)()>;
  ::pthread_atfork([] { ::pthread_rwlock_wrlock(&fork_lock); },
                   [] { ::pthread_rwlock_unlock(&fork_lock); }, reset_in_child);
  is_enabled = true;
}

ForkGuard::ForkGuard() : holds_lock_(is_enabled && !has_guard) {
  if (!holds_lock_) return;
  ::pthread_rwlock_rdlock(&fork_lock);
  has_guard = true;
}

ForkGuard::~ForkGuard() {
  if (!holds_lock_) return;
  has_guard = false;
  ::pthread_rwlock_unlock(&fork_lock);
}

void register_child_handler(void (*handler)()) {
  if (!has_guard) {
    ::pthread_atfork(nullptr, nullptr, handler);
    return;
  }
  const std::lock_guard lock(state_mutex);
  child_handlers->push_back(handler);
}

void disconnect_socket_in_children(int descriptor) {
  if (!has_guard) return;
  const std::lock_guard lock(state_mutex);
  (*cookies_by_descriptor)[descriptor] = get_socket_cookie(descriptor);
}

}  // namespace pagestore
