#include "net/name_resolver.h"

#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <map>

#include "base/fork_guard.h"

namespace pagestore {
namespace {

using boost::asio::ip::tcp;

HostAddresses look_up_addresses(const std::string& host) {
  boost::asio::io_context context;
  boost::system::error_code error;
  const auto results =
      tcp::resolver(context).resolve(host, "0", tcp::resolver::numeric_service, error);
  if (error) return make_error(ErrorCode::kUnavailable, "{}", error.message());
  HostAddresses addresses;
  for (const auto& result : results) addresses->push_back(result.endpoint().address());
  return addresses;
}

// The lookups that the process has in progress. It never ends.
class LookupTable {
 public:
  using Handler = absl::AnyInvocable<void(const HostAddresses&)>;

  static LookupTable& get_instance() {
    const ForkGuard guard;
    static LookupTable* const instance = [] {
      // A forked child lacks the threads of the lookups, and one of them may hold the mutex.
      register_child_handler([] { new (instance) LookupTable; });
      return new LookupTable;
    }();
    return *instance;
  }

  // Calls handler on the thread of the lookup.
  void join_lookup(const std::string& host, Handler handler) {
    std::unique_lock lock(mutex_);
    const auto [entry, is_new] = handlers_by_host_.try_emplace(host);
    entry->second.push_back(std::move(handler));
    lock.unlock();
    if (is_new) ThreadPool::get_resolver_pool().submit([this, host] { run_lookup(host); });
  }

 private:
  void run_lookup(const std::string& host) {
    const HostAddresses addresses = look_up_addresses(host);
    std::unique_lock lock(mutex_);
    const auto entry = handlers_by_host_.extract(host);
    lock.unlock();
    for (Handler& handler : entry.mapped()) handler(addresses);
  }

  std::mutex mutex_;
  std::map<std::string, std::vector<Handler>> handlers_by_host_;
};

}  // namespace

void resolve_host(JobRunner& jobs, const std::string& host,
                  absl::AnyInvocable<void(const HostAddresses&)> on_completion) {
  const auto result = std::make_shared<HostAddresses>();
  Callback notify_loop = jobs.create_notifier(
      [result, on_completion = std::move(on_completion)]() mutable { on_completion(*result); });
  LookupTable::get_instance().join_lookup(
      host, [result, notify_loop = std::move(notify_loop)](const HostAddresses& addresses) mutable {
        *result = addresses;
        notify_loop();
      });
}

}  // namespace pagestore
