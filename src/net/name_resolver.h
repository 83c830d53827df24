#pragma once

#include <boost/asio/ip/address.hpp>
#include <vector>

#include "base/result.h"
#include "net/job_runner.h"

namespace pagestore {

using HostAddresses = Result<std::vector<boost::asio::ip::address>>;

// Calls on_completion on the loop of jobs, with at least one address or kUnavailable. The process
// has at most one lookup of each host in progress, and a slow one delays neither the lookups of
// other hosts nor the destruction of the loop.
void resolve_host(JobRunner& jobs, const std::string& host,
                  absl::AnyInvocable<void(const HostAddresses&)> on_completion);

}  // namespace pagestore
