#pragma once

#include "controller/backup_writer.h"

namespace pagestore {

// Verifies and repairs the backups of the metadata, for `pagestore scrub` and once a day. Nothing
// else reads the backups of an idle cluster before a recovery needs them.
class BackupScrubber {
 public:
  BackupScrubber(const TermContext& context, BackupWriter& backups);

  Task<Result<VerifyBackupsRequest::Response>> verify_backups(VerifyBackupsRequest request);

 private:
  Task<> run_periodic_passes();

  const TermContext& context_;
  BackupWriter& backups_;
  TaskGroup tasks_;
};

}  // namespace pagestore
