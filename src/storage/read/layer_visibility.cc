#include "storage/read/layer_visibility.h"

#include "runtime/synchronization.h"

namespace pagestore::storage {
namespace {

Result<Buffer> remove_pieces_above(const Buffer& blocks, Lsn lsn) {
  ASSIGN_OR_RETURN(const Buffer content, decompress_blocks(blocks));
  DataBlockReader reader(content);
  DataBlockWriter writer;
  Bytes output;
  for (KeyedPiece item; reader.read(item);) {
    if (item.piece.lsn <= lsn) writer.append(output, item);
  }
  if (reader.has_failed()) return make_malformed_block_error();
  return Buffer(std::move(output));
}

Task<Result<Buffer>> read_pieces_through(Scheduler& scheduler, Lsn lsn,
                                         std::function<Task<Result<Buffer>>()> read_blocks) {
  while (true) {
    CO_ASSIGN_OR_RETURN(const Buffer blocks, co_await read_blocks());
    if (blocks.empty()) co_return blocks;
    CO_ASSIGN_OR_RETURN(Buffer pieces, co_await run_offloaded(scheduler, [blocks, lsn] {
                          return remove_pieces_above(blocks, lsn);
                        }));
    if (!pieces.empty()) co_return pieces;
  }
}

}  // namespace

Task<Result<Buffer>> read_visible_blocks(Scheduler& scheduler, const Layer& layer,
                                         std::function<Task<Result<Buffer>>()> read_blocks) {
  const Lsn lsn = layer.info.get_last_visible_lsn();
  return lsn == kMaxLsn ? read_blocks()
                        : read_pieces_through(scheduler, lsn, std::move(read_blocks));
}

}  // namespace pagestore::storage
