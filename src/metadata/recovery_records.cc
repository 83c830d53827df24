#include "metadata/recovery_records.h"

#include "base/log.h"
#include "runtime/retry.h"
#include "runtime/synchronization.h"

namespace pagestore {
namespace {

constexpr size_t kMaxInventoryPartBytes = 256 * kKiB;

Task<bool> is_recovery_running(Runtime& runtime, MetadataStore& store) {
  const auto marker = co_await retry_until_success(
      runtime, 20ms, 500ms, [&] { return store.get(kRecoveryKey); },
      [](const Error& error) { log_debug("recovery_check_failed", {{"error", error}}); });
  co_return marker.has_value();
}

std::vector<InventoryRecord> divide_inventory(const WorkerContext& context,
                                              std::vector<StoredLog> logs) {
  const InventoryRecord empty_part{{context.node.name, context.worker_index},
                                   context.node.disk_uuid};
  std::vector<InventoryRecord> parts{empty_part};
  size_t byte_count = 0;
  for (StoredLog& log : logs) {
    if (byte_count >= kMaxInventoryPartBytes) {
      parts.push_back(empty_part);
      byte_count = 0;
    }
    byte_count += encode(log).size();
    parts.back().logs.push_back(std::move(log));
  }
  for (InventoryRecord& part : parts) part.part_count = parts.size();
  return parts;
}

Task<Status> store_inventory(const WorkerContext& context,
                             const std::vector<InventoryRecord>& parts) {
  for (size_t index = 0; index < parts.size(); ++index) {
    const std::string key = fmt::format("{}{}/{}/{}/{}", kInventoryPrefix, context.node.name,
                                        context.node.disk_uuid, context.worker_index, index);
    CO_ASSIGN_OR_RETURN(const auto marker, co_await context.metadata_store.get(kRecoveryKey));
    if (!marker) break;
    CO_RETURN_IF_ERROR(co_await context.metadata_store.commit(
        {{{kRecoveryKey, marker->revision}}, {{key, encode_record(parts[index])}}}));
  }
  co_return {};
}

}  // namespace

Task<> report_logs_during_recovery(const WorkerContext& context,
                                   absl::AnyInvocable<std::vector<StoredLog>()> list_logs) {
  if (!co_await is_recovery_running(context.runtime, context.metadata_store)) co_return;
  const std::vector<InventoryRecord> parts = divide_inventory(context, list_logs());
  co_await retry_until_success(
      context.runtime, 100ms, 2s, [&] { return store_inventory(context, parts); },
      [](const Error& error) { log_warning("inventory_report_failed", {{"error", error}}); });
  co_await wait_until_recovered(context.runtime, context.metadata_store);
}

Task<> wait_until_recovered(Runtime& runtime, MetadataStore& store) {
  if (!co_await is_recovery_running(runtime, store)) co_return;
  log_warning("waiting_for_metadata_recovery");
  for (Backoff backoff(runtime, 50ms, 1s); co_await is_recovery_running(runtime, store);) {
    co_await backoff.sleep();
  }
}

}  // namespace pagestore
