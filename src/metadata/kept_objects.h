// The objects that a database without a record has inherited, because a recovery has abandoned or
// omitted it. The controller removes none of them, so a later recovery can still keep that
// database.
#pragma once

#include "metadata/records.h"

namespace pagestore {

// Each recovery writes the whole list, as records with the keys PREFIX/PART.
constexpr const char* kKeptObjectPrefix = "pagestore/kept-objects/";

struct KeptObjectsRecord {
  static constexpr Format kFormat{"PSKO", 1};

  std::vector<std::string> object_names;
};

}  // namespace pagestore
