/* Reads page hashes and fork sizes of a stock standby by relation file number, without catalogs or
 * locks. */
#include "postgres.h"
/* PostgreSQL requires postgres.h before its other headers. */
#include "catalog/pg_tablespace_d.h"
#include "fmgr.h"
#include "page_hash.h"
#include "storage/bufmgr.h"
#include "storage/smgr.h"

PG_MODULE_MAGIC;
PG_FUNCTION_INFO_V1(read_keys);

/* Takes four uint32 (database, relation, fork, block) for each key, and returns one int64 for each:
 * the hash of a page (0 beyond the end of the fork), or for block 0xFFFFFFFF the block count (-1 if
 * the fork does not exist). */
Datum read_keys(PG_FUNCTION_ARGS) {
  bytea* input = PG_GETARG_BYTEA_P(0);
  int key_count = (VARSIZE(input) - VARHDRSZ) / 16;
  bytea* output = palloc0(key_count * 8 + VARHDRSZ);
  int64 block_count = -1;
  SET_VARSIZE(output, key_count * 8 + VARHDRSZ);
  for (int index = 0; index < key_count; index++) {
    uint32* key = (uint32*)VARDATA(input) + 4 * index;
    RelFileNode node = {key[0] ? DEFAULTTABLESPACE_OID : GLOBALTABLESPACE_OID, key[0], key[1]};
    int64 value = 0;
    if (index == 0 || memcmp(key, key - 4, 12) != 0) {
      SMgrRelation relation = smgropen(node, InvalidBackendId);
      smgrrelease(relation);
      block_count = smgrexists(relation, key[2]) ? (int64)smgrnblocks(relation, key[2]) : -1;
    }
    if (key[3] == InvalidBlockNumber) {
      value = block_count;
    } else if (key[3] < block_count) {
      Buffer buffer = ReadBufferWithoutRelcache(node, key[2], key[3], RBM_NORMAL, NULL, true);
      LockBuffer(buffer, BUFFER_LOCK_SHARE);
      value = hash_masked_page((const uint8_t*)BufferGetPage(buffer), key[2]);
      UnlockReleaseBuffer(buffer);
    }
    memcpy(VARDATA(output) + 8 * index, &value, 8);
  }
  PG_RETURN_BYTEA_P(output);
}
