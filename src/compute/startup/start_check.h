// The checks that precede the fencing, so that a compute that cannot start leaves the writer
// running.
#pragma once

#include "compute/cache_directory.h"
#include "compute/compute.h"

namespace pagestore::compute {

struct CheckedStart {
  std::string program;  // The path of postgres.
  // The start would fence a running writer or replace a source, and so needs check_configuration.
  bool fences_writer = false;
};

// Checks the database, the program and the syntax of its options. Can be cancelled.
Task<Result<CheckedStart>> check_database_and_program(const ComputeContext& context);

// Mounts the newest state without a writer, lets PostgreSQL evaluate its whole configuration there,
// and checks the addresses of the server.
Task<Status> check_configuration(const ComputeContext& context,
                                 const CacheDirectory& cache_directory,
                                 std::vector<std::string> command);

}  // namespace pagestore::compute
