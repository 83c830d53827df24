#pragma once
#include <cstdlib>
#define TRIAL(name, fallback) ([] { static const double value = std::getenv("PS_" name) ? std::atof(std::getenv("PS_" name)) : (fallback); return value; }())
