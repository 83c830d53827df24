#include "cli/command.h"

// Read by jemalloc. Memory that goes back to the kernel costs a page fault on an event loop when it
// is used again, so it goes back slowly and from a background thread.
extern "C" const char* malloc_conf;
const char* malloc_conf = "background_thread:true,dirty_decay_ms:60000,oversize_threshold:0";

int main(int argument_count, char** arguments) {
  return pagestore::run_command_line(argument_count, arguments);
}
