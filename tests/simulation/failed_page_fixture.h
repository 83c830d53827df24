// The base of the tests in which one replica learns that a page has failed verification.
#pragma once

#include "postgres/wal_test_support.h"
#include "protocol/audit_messages.h"
#include "tests/simulation/small_cluster_fixture.h"

namespace pagestore::simulation {

class FailedPageFixture : public SmallClusterFixture {
 protected:
  using SmallClusterFixture::SmallClusterFixture;

  static constexpr PageKey kKey{postgres::test_support::kRelation, Fork::kMain, 0};
  static constexpr PageKey kHealthyKey{postgres::test_support::kRelation, Fork::kMain, 1};

  // Creates database "a" with one shard, and inserts a row into kKey at `lsn`.
  void create_database(CreateDatabaseRequest request = {}) {
    request.name = "a";
    request.shard_count = 1;
    database = simulator.run_task(client->create_database(request)).value();
    lsn = insert_row();
  }

  Lsn insert_row() {
    const auto writer = simulator.run_task(database->open_writer()).value();
    return simulator.run_task(writer->append(make_row_chunk())).value();
  }

  WalChunk make_row_chunk() {
    const Lsn start_lsn = wal_writer_.get_cursor().end_lsn;
    append_record(wal_writer_, postgres::test_support::make_insert(0, ++row_count_, "row"));
    return {start_lsn, wal_writer_.take_chunk()};
  }

  const DatabaseRoute& refresh_route() {
    database->get_route_cache().update_route(
        simulator.run_task(client->call_controller(GetRouteRequest{"a"})).value());
    return database->get_route();
  }

  SimulatedServer& get_server(const std::string& name) {
    return *std::ranges::find(servers, name, &SimulatedServer::get_name);
  }

  // The log has no evidence, so no other replica can find this failure by itself.
  Task<bool> report_failure(Address address, ShardId shard_id, bool has_wrong_free_space = false) {
    const ReportAuditFindingRequest report{database->get_route().database_id,
                                           shard_id,
                                           {kKey, lsn, lsn, "planted", has_wrong_free_space}};
    co_return (co_await endpoint->call(address, report, 2s)).has_value();
  }

  // Sends one request to one worker, whatever the route says. Returns "page", or the error's name.
  Task<std::string> read_replica(Address address, PageKey key, Lsn read_lsn) {
    const DatabaseRoute& route = database->get_route();
    const ShardInfo* const shard = route.map.find_owner(key, read_lsn);
    if (shard == nullptr) co_return "retired shard";
    const GetPagesRequest request{
        {route.database_id, shard->id, shard->range, route.map.version, read_lsn}, {key}};
    const auto response = co_await endpoint->call(address, request, 6s);
    if (!response) co_return std::string(get_error_name(response.error().code));
    const auto* const results = std::get_if<std::vector<KeyResult<PageReply>>>(&response->result);
    if (results == nullptr) co_return "wrong shard";
    const Error* const error = std::get_if<Error>(&results->front());
    co_return error != nullptr ? std::string(get_error_name(error->code)) : "page";
  }

  std::string read_server(const std::string& name, PageKey key = kKey) {
    return simulator.run_task(read_replica(get_server(name).get_address(), key, lsn));
  }

  std::unique_ptr<Database> database;
  Lsn lsn;

 private:
  postgres::WalWriter wal_writer_;
  uint16_t row_count_ = 0;
};

}  // namespace pagestore::simulation
