// Redo of the Sequence resource manager.
#include "postgres/redo/index_managers.h"
#include "postgres/redo/index_page.h"
#include "postgres/redo/index_record_table.h"

namespace pagestore::postgres {
namespace {

using namespace index_redo;

constexpr uint32_t kSequenceMagic = 0x1717;

// The main data is the relation, followed by the page's only tuple.
void build_sequence_page(const BlockChange& change, PageView& page) {
  PayloadReader reader(change.main_data, page);
  std::ignore = reader.read<RelationId>();
  initialize_page(page, kSequenceMagic);
  page.append_item(reader.read_remaining());
}

constexpr RecordTable kRecordTable{
    {0x00, "LOG", sizeof(RelationId), {{{BlockAction::kInitialize, build_sequence_page}}}},
};

}  // namespace

constinit const ResourceManager kSequenceManager = make_resource_manager<kRecordTable>("Sequence");

}  // namespace pagestore::postgres
