// The resource managers of the index access methods, of sequences and of generic records.
#pragma once

#include "postgres/redo/resource_manager.h"

namespace pagestore::postgres {

extern const ResourceManager kBtreeManager;
extern const ResourceManager kHashManager;
// For VersionLayouts::hash_squeeze_skips_unchanged_page.
extern const ResourceManager kHashManagerWithOptionalTarget;
extern const ResourceManager kGinManager;
extern const ResourceManager kGistManager;
extern const ResourceManager kSpgistManager;
extern const ResourceManager kBrinManager;
extern const ResourceManager kSequenceManager;
extern const ResourceManager kGenericManager;

}  // namespace pagestore::postgres
