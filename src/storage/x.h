#pragma once
#include <cstdlib>
#include "base/metrics.h"
#define XC(name) ([]() -> ::pagestore::Counter& { static auto& c = ::pagestore::get_counter("x_" name "_total", "x"); return c; }())
#define XE(name, d) ([]() -> double { static const double v = getenv("X_" name) ? atof(getenv("X_" name)) : (d); return v; }())
#define XS(d) std::chrono::duration<double>(d).count()
