#include "log/log_environment.h"

namespace pagestore {

LogDefects::LogDefects()
    : acknowledges_before_sync(is_test_hook_active("defect.log.acknowledge_before_sync")),
      votes_while_recovering(is_test_hook_active("defect.log.vote_while_recovering")),
      skips_previous_entry_check(is_test_hook_active("defect.log.skip_previous_entry_check")),
      commits_without_own_epoch(is_test_hook_active("defect.log.commit_without_own_epoch")),
      commits_without_durable_end(is_test_hook_active("defect.log.commit_without_durable_end")),
      ignores_writer_fencing(is_test_hook_active("defect.log.ignore_writer_fencing")) {}

}  // namespace pagestore
