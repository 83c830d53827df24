#include "cli/command.h"

int main(int argument_count, char** arguments) {
  return pagestore::run_command_line(argument_count, arguments);
}
