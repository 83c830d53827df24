#include "cli/command.h"

// Read by jemalloc. Memory that goes back to the kernel costs a page fault on an event loop when it
// is used again, so it goes back slowly and from a background thread. The last three settings
// make it reuse what it has, and ask node/heap_prefaulter.h for no more than it needs.
extern "C" const char* malloc_conf;
const char* malloc_conf =
    "background_thread:true,dirty_decay_ms:120000,oversize_threshold:0,"
    "retain:false,narenas:4,lg_extent_max_active_fit:64";

int main(int argument_count, char** arguments) {
  return pagestore::run_command_line(argument_count, arguments);
}
