#include "tools/generator/compute_options.h"

#include <algorithm>
#include <numeric>

namespace pagestore::generator {
namespace {

Status check_range(std::string_view name, double value, double minimum, double maximum) {
  if (value >= minimum && value <= maximum) return {};
  return make_error(ErrorCode::kInvalidArgument, "{} is {}, but must be between {} and {}", name,
                    value, minimum, maximum);
}

}  // namespace

Status validate_options(const ComputeOptions& options) {
  RETURN_IF_ERROR(check_range("page_count", options.page_count, 1, 1 << 26));
  RETURN_IF_ERROR(check_range("partition_count", options.partition_count, 1, 64));
  RETURN_IF_ERROR(check_range("tables_per_partition", options.tables_per_partition, 1, 100'000));
  RETURN_IF_ERROR(check_range("indexes_per_table", options.indexes_per_table, 0, 16));
  RETURN_IF_ERROR(check_range("row_bytes", options.row_bytes, 64, 1024));
  RETURN_IF_ERROR(check_range("update_bytes", options.update_bytes, 8, options.row_bytes - 24));
  RETURN_IF_ERROR(check_range("staging_table_pages", options.staging_table_pages, 2, 1 << 20));
  RETURN_IF_ERROR(
      check_range("operations_per_transaction", options.operations_per_transaction, 1, 1000));
  RETURN_IF_ERROR(check_range("zipf_exponent", options.zipf_exponent, 0, 4));
  RETURN_IF_ERROR(check_range("hot_fraction", options.hot_fraction, 0, 1));
  RETURN_IF_ERROR(check_range("stripe_size_pages", options.stripe_size_pages, 1, UINT32_MAX));
  RETURN_IF_ERROR(check_range("static_page_count", options.static_page_count, 0, 0x1p34));
  RETURN_IF_ERROR(check_range("static_row_bytes", options.static_row_bytes, 32, 8160));
  if ((options.row_bytes | options.update_bytes | options.static_row_bytes) % 8 != 0) {
    return make_error(ErrorCode::kInvalidArgument,
                      "row_bytes ({}), update_bytes ({}) and static_row_bytes ({}) must be "
                      "multiples of 8",
                      options.row_bytes, options.update_bytes, options.static_row_bytes);
  }
  for (size_t index = 0; index < options.mix.size(); ++index) {
    RETURN_IF_ERROR(check_range(fmt::format("the weight of {}", kOperationNames[index]),
                                options.mix[index], 0, 1e9));
  }
  if (std::accumulate(options.mix.begin(), options.mix.end(), 0.0) <= 0) {
    return make_error(ErrorCode::kInvalidArgument, "the mix has no positive weight");
  }
  return {};
}

}  // namespace pagestore::generator
