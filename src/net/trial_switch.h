#pragma once
#include <cstdlib>
// Returns the value of the environment variable PS_<name>, which is read once.
#define GET_SWITCH(name, default_value) \
  ([] { static const long value = std::getenv("PS_" #name) ? std::atol(std::getenv("PS_" #name)) : (default_value); return value; }())
