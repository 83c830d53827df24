// The ResourceManager::redo functions of Heap and Heap2.
#pragma once

#include "postgres/block_change.h"
#include "postgres/page.h"

namespace pagestore::postgres::heap {

void redo_heap(const BlockChange& change, PageView& page);
void redo_heap2(const BlockChange& change, PageView& page);

}  // namespace pagestore::postgres::heap
