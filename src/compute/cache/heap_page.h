// Edits of heap pages that restore what a primary keeps without WAL.
#pragma once

#include "postgres/redo/heap_format.h"

namespace pagestore::compute {

// Calls edit_header(TupleHeader&) for each tuple. Returns true if it has changed one.
template <typename Edit>
bool edit_tuple_headers(Page& content, Edit edit_header) {
  postgres::PageView page(content);
  bool has_changed = false;
  for (postgres::ItemNumber number = 1; number <= page.get_item_count(); ++number) {
    const postgres::LinePointer pointer = page.get_line_pointer(number);
    if (pointer.state != postgres::ItemState::kNormal ||
        pointer.length < sizeof(postgres::heap::TupleHeader))
      continue;
    const auto old_header = page.read<postgres::heap::TupleHeader>(pointer.offset);
    auto header = old_header;
    edit_header(header);
    if (std::memcmp(&header, &old_header, sizeof(header)) == 0) continue;
    page.write<postgres::heap::TupleHeader>(pointer.offset, header);
    has_changed = true;
  }
  return has_changed;
}

// An extension's access method can also have pages without a special space. So this also requires a
// tuple whose t_ctid is its own location, which any newest version of a row has.
[[nodiscard]] bool is_certain_heap_page(const PageKey& key, const Buffer& page);

}  // namespace pagestore::compute
