// Commands whose first argument is the name of an existing database.
#pragma once

#include "cli/client_command.h"

namespace pagestore {

inline void add_database_id_option(ArgumentList& arguments, std::optional<uint64_t>& database_id) {
  arguments.add_option("--database-id", "ID", database_id,
                       "The ID that NAME must have; opens it even while etcd is down");
}

class DatabaseCommand : public ClientCommand {
 public:
  void declare_arguments(ArgumentList& arguments) final {
    arguments.add_positional("NAME", name_, "The database");
    declare_options(arguments);
    add_database_id_option(arguments, database_id_);
  }

 protected:
  // Declares the arguments that follow NAME.
  virtual void declare_options(ArgumentList& /*arguments*/) {}

  virtual Task<Status> run_with_database(ClientContext& context, Database& database) = 0;

  [[nodiscard]] const std::string& get_database_name() const { return name_; }
  [[nodiscard]] bool has_database_id() const { return database_id_.has_value(); }

 private:
  Task<Status> run_with_client(ClientContext& context) final {
    CO_ASSIGN_OR_RETURN(const auto database, co_await context.client.open_database(
                                                 name_, DatabaseId{database_id_.value_or(0)}));
    co_return co_await run_with_database(context, *database);
  }

  std::string name_;
  std::optional<uint64_t> database_id_;
};

}  // namespace pagestore
