// The lease of a mount, and the overlay's record of its expiry.
#pragma once

#include "cli/snapshot_reader.h"
#include "mount/overlay_directory.h"

namespace pagestore {

// Returns "mount:HOST:PATH". If that is no valid holder, a part of it is followed by its checksum.
[[nodiscard]] std::string make_lease_holder(const mount::OverlayDirectory& directory);

// Removes the record of this lease if holder names an unmounted overlay on this host.
void remove_local_lease_record(const ReleaseHeldLeaseRequest& request);

class MountLease {
 public:
  // reader holds a lease of that duration. All references must outlive the object.
  MountLease(Runtime& runtime, SnapshotReader& reader, const mount::OverlayDirectory& directory,
             const mount::FileOwner& owner, Duration duration)
      : runtime_(runtime),
        reader_(reader),
        directory_(directory),
        owner_(owner),
        duration_(duration) {}

  // Succeeds once the controller has granted the lease. If that is delayed by an outage, an
  // unexpired lease of an earlier mount suffices. Then keeps the record current.
  Task<Status> acquire_lease();
  Task<> stop_renewal();

 private:
  Task<Status> request_and_record_lease();
  Task<> refresh_record();

  Runtime& runtime_;
  SnapshotReader& reader_;
  const mount::OverlayDirectory& directory_;
  const mount::FileOwner& owner_;
  const Duration duration_;
  TaskGroup refresh_task_;
};

}  // namespace pagestore
