#include "metadata/recovery_records.h"

#include "base/log.h"
#include "runtime/retry.h"
#include "runtime/synchronization.h"

namespace pagestore {
namespace {

constexpr size_t kMaxInventoryPartBytes = 256 * kKiB;

// Returns 0 if no recovery is running.
Task<uint64_t> load_marker_revision(Runtime& runtime, MetadataStore& store) {
  const auto marker = co_await retry_until_success(
      runtime, 20ms, 500ms, [&] { return store.get(kRecoveryKey); },
      [](const Error& error) { log_debug("recovery_check_failed", {{"error", error}}); });
  co_return marker ? marker->revision : 0;
}

std::vector<InventoryRecord> divide_inventory(const WorkerContext& context,
                                              WorkerInventory inventory) {
  const InventoryRecord empty_part{{context.node.name, context.worker_index},
                                   context.node.disk_uuid};
  std::vector<InventoryRecord> parts{empty_part};
  *parts.front().is_journal_intact = inventory.is_journal_intact;
  *parts.front().empty_incomplete_ids = std::move(inventory.empty_incomplete_ids);
  size_t byte_count = encode(parts.front()).size();
  for (StoredLog& log : inventory.logs) {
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
                             const std::vector<InventoryRecord>& parts, uint64_t marker_revision) {
  for (size_t index = 0; index < parts.size(); ++index) {
    const std::string key = fmt::format("{}{}/{}/{}/{}", kInventoryPrefix, context.node.name,
                                        context.node.disk_uuid, context.worker_index, index);
    CO_RETURN_IF_ERROR(co_await context.metadata_store.commit(
        {{{kRecoveryKey, marker_revision}}, {{key, encode_record(parts[index])}}}));
  }
  co_return {};
}

}  // namespace

Task<> report_logs_during_recovery(const WorkerContext& context,
                                   absl::AnyInvocable<WorkerInventory()> make_inventory) {
  uint64_t revision = co_await load_marker_revision(context.runtime, context.metadata_store);
  if (revision == 0) co_return;
  log_warning("waiting_for_metadata_recovery");
  const std::vector<InventoryRecord> parts = divide_inventory(context, make_inventory());
  Backoff backoff(context.runtime, 50ms, 500ms);
  for (uint64_t reported_revision = 0; revision != 0;) {
    if (revision != reported_revision) {
      const Status status = co_await store_inventory(context, parts, revision);
      if (status) reported_revision = revision;
      if (!status) log_warning("inventory_report_failed", {{"error", status.error()}});
    }
    co_await backoff.sleep();
    revision = co_await load_marker_revision(context.runtime, context.metadata_store);
  }
}

Task<> wait_until_recovered(Runtime& runtime, MetadataStore& store) {
  if (co_await load_marker_revision(runtime, store) == 0) co_return;
  log_warning("waiting_for_metadata_recovery");
  for (Backoff backoff(runtime, 50ms, 1s); co_await load_marker_revision(runtime, store) != 0;) {
    co_await backoff.sleep();
  }
}

}  // namespace pagestore
