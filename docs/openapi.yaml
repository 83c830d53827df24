openapi: 3.1.0
info:
  title: pagestore admin API
  version: "1"
  description: >-
    Served on the HTTP port of each controller. The token needs one of the scopes in x-scopes;
    cluster-admin implies them all. read, write and admin apply to the token's own database.
security: [{token: []}]
paths:
  /v1/cluster:
    get:
      operationId: getCluster
      summary: Counts, controllers, the load of shard servers, slowed writers, and recent splits
      x-scopes: [monitor]
      responses:
        "200":
          description: Success
          content: {application/json: {schema: {$ref: "#/components/schemas/Cluster"}}}
        default: {$ref: "#/components/responses/Failure"}
  /v1/nodes:
    get:
      operationId: listNodes
      summary: The log and shard servers
      x-scopes: [monitor]
      responses:
        "200":
          description: Success
          content: {application/json: {schema: {$ref: "#/components/schemas/Nodes"}}}
        default: {$ref: "#/components/responses/Failure"}
  /v1/nodes/{node}:
    get:
      operationId: getNode
      summary: One log or shard server
      x-scopes: [monitor]
      parameters:
        - $ref: "#/components/parameters/node"
      responses:
        "200":
          description: Success
          content: {application/json: {schema: {$ref: "#/components/schemas/Node"}}}
        default: {$ref: "#/components/responses/Failure"}
  /v1/nodes/{node}/drain:
    post:
      operationId: drainNode
      summary: Starts to move everything off a server; poll until pending_move_count is 0
      x-scopes: [cluster-admin]
      parameters:
        - $ref: "#/components/parameters/node"
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/NoInput"}}}
      responses:
        "202":
          description: Success
          content: {application/json: {schema: {$ref: "#/components/schemas/Node"}}}
        default: {$ref: "#/components/responses/Failure"}
  /v1/nodes/{node}/undrain:
    post:
      operationId: undrainNode
      summary: Lets a server accept replicas again
      x-scopes: [cluster-admin]
      parameters:
        - $ref: "#/components/parameters/node"
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/NoInput"}}}
      responses:
        "200":
          description: Success
          content: {application/json: {schema: {$ref: "#/components/schemas/Node"}}}
        default: {$ref: "#/components/responses/Failure"}
  /v1/nodes/{node}/mark-lost:
    post:
      operationId: markNodeLost
      summary: Declares that the disk of a stopped server is gone for good
      x-scopes: [cluster-admin]
      parameters:
        - $ref: "#/components/parameters/node"
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/NoInput"}}}
      responses:
        "200":
          description: Success
          content: {application/json: {schema: {$ref: "#/components/schemas/Node"}}}
        default: {$ref: "#/components/responses/Failure"}
  /v1/databases:
    get:
      operationId: listDatabases
      summary: A page of databases, in the byte order of their names
      x-scopes: [monitor]
      parameters:
        - $ref: "#/components/parameters/search"
        - $ref: "#/components/parameters/cursor"
        - $ref: "#/components/parameters/limit"
      responses:
        "200":
          description: Success
          content: {application/json: {schema: {$ref: "#/components/schemas/DatabasePage"}}}
        default: {$ref: "#/components/responses/Failure"}
    post:
      operationId: createDatabase
      summary: Creates an empty database
      x-scopes: [cluster-admin]
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/NewDatabase"}}}
      responses:
        "201":
          description: Success
          content: {application/json: {schema: {$ref: "#/components/schemas/Database"}}}
        default: {$ref: "#/components/responses/Failure"}
  /v1/databases/{database}:
    get:
      operationId: getDatabase
      summary: The LSNs, the log and the shards
      x-scopes: [read, write, admin, monitor]
      parameters:
        - $ref: "#/components/parameters/database"
      responses:
        "200":
          description: Success
          content: {application/json: {schema: {$ref: "#/components/schemas/Database"}}}
        default: {$ref: "#/components/responses/Failure"}
    delete:
      operationId: deleteDatabase
      summary: Deletes a database and all its data, for good; 409 if it has a live writer
      x-scopes: [admin]
      parameters:
        - $ref: "#/components/parameters/database"
        - $ref: "#/components/parameters/force"
      responses:
        "200":
          description: Success
          content: {application/json: {schema: {$ref: "#/components/schemas/DatabaseIdentity"}}}
        default: {$ref: "#/components/responses/Failure"}
  /v1/databases/{database}/branches:
    post:
      operationId: createBranch
      summary: Creates a branch of the database
      x-scopes: [cluster-admin]
      parameters:
        - $ref: "#/components/parameters/database"
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/NewBranch"}}}
      responses:
        "201":
          description: Success
          content: {application/json: {schema: {$ref: "#/components/schemas/Database"}}}
        default: {$ref: "#/components/responses/Failure"}
  /v1/databases/{database}/rename:
    post:
      operationId: renameDatabase
      summary: Changes the name, and keeps the ID
      x-scopes: [cluster-admin]
      parameters:
        - $ref: "#/components/parameters/database"
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/NewName"}}}
      responses:
        "200":
          description: Success
          content: {application/json: {schema: {$ref: "#/components/schemas/DatabaseIdentity"}}}
        default: {$ref: "#/components/responses/Failure"}
  /v1/databases/{database}/replicas:
    get:
      operationId: listReplicas
      summary: The positions and counts of each shard replica
      x-scopes: [read, write, admin, monitor]
      parameters:
        - $ref: "#/components/parameters/database"
      responses:
        "200":
          description: Success
          content: {application/json: {schema: {$ref: "#/components/schemas/Replicas"}}}
        default: {$ref: "#/components/responses/Failure"}
  /v1/databases/{database}/leases:
    post:
      operationId: createLease
      summary: Keeps an LSN readable beyond the retention window
      x-scopes: [read]
      parameters:
        - $ref: "#/components/parameters/database"
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/Lease"}}}
      responses:
        "200":
          description: Success
          content: {application/json: {schema: {$ref: "#/components/schemas/Lease"}}}
        default: {$ref: "#/components/responses/Failure"}
    delete:
      operationId: releaseLease
      summary: Ends one holder's lease of an LSN; 404 if there is none, and 409 if the holder may still renew it
      x-scopes: [admin]
      parameters:
        - $ref: "#/components/parameters/database"
        - $ref: "#/components/parameters/lsn"
        - $ref: "#/components/parameters/holder"
      responses:
        "200":
          description: Success
          content: {application/json: {schema: {$ref: "#/components/schemas/Retention"}}}
        default: {$ref: "#/components/responses/Failure"}
  /v1/databases/{database}/retention:
    get:
      operationId: getRetention
      summary: The retention window and the leases
      x-scopes: [read, write, admin, monitor]
      parameters:
        - $ref: "#/components/parameters/database"
      responses:
        "200":
          description: Success
          content: {application/json: {schema: {$ref: "#/components/schemas/Retention"}}}
        default: {$ref: "#/components/responses/Failure"}
    post:
      operationId: setRetention
      summary: Changes the retention window
      x-scopes: [admin]
      parameters:
        - $ref: "#/components/parameters/database"
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/RetentionInput"}}}
      responses:
        "200":
          description: Success
          content: {application/json: {schema: {$ref: "#/components/schemas/Retention"}}}
        default: {$ref: "#/components/responses/Failure"}
  /v1/databases/{database}/usage:
    get:
      operationId: getUsage
      summary: Measures the sizes, and the log bytes and reads since the creation
      x-scopes: [read, write, admin, monitor]
      parameters:
        - $ref: "#/components/parameters/database"
      responses:
        "200":
          description: Success
          content: {application/json: {schema: {$ref: "#/components/schemas/Usage"}}}
        default: {$ref: "#/components/responses/Failure"}
  /v1/databases/{database}/limits:
    get:
      operationId: getLimits
      summary: The limits of the log rate, the size and leases
      x-scopes: [read, write, admin, monitor]
      parameters:
        - $ref: "#/components/parameters/database"
      responses:
        "200":
          description: Success
          content: {application/json: {schema: {$ref: "#/components/schemas/Limits"}}}
        default: {$ref: "#/components/responses/Failure"}
    post:
      operationId: setLimits
      summary: Changes the given limits
      x-scopes: [cluster-admin]
      parameters:
        - $ref: "#/components/parameters/database"
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/LimitsInput"}}}
      responses:
        "200":
          description: Success
          content: {application/json: {schema: {$ref: "#/components/schemas/Limits"}}}
        default: {$ref: "#/components/responses/Failure"}
  /v1/databases/{database}/shards/{shard}/split:
    post:
      operationId: splitShard
      summary: Splits a shard, and returns after the cutover
      x-scopes: [admin]
      parameters:
        - $ref: "#/components/parameters/database"
        - $ref: "#/components/parameters/shard"
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/SplitInput"}}}
      responses:
        "200":
          description: Success
          content: {application/json: {schema: {$ref: "#/components/schemas/Split"}}}
        default: {$ref: "#/components/responses/Failure"}
  /v1/databases/{database}/shards/{shard}/merge:
    post:
      operationId: mergeShards
      summary: Merges a shard with an adjacent one, and returns after the cutover
      x-scopes: [admin]
      parameters:
        - $ref: "#/components/parameters/database"
        - $ref: "#/components/parameters/shard"
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/MergeInput"}}}
      responses:
        "200":
          description: Success
          content: {application/json: {schema: {$ref: "#/components/schemas/Merge"}}}
        default: {$ref: "#/components/responses/Failure"}
  /v1/databases/{database}/shards/{shard}/migrate:
    post:
      operationId: migrateShard
      summary: Moves a shard's primary, and returns when the old replica is gone
      x-scopes: [cluster-admin]
      parameters:
        - $ref: "#/components/parameters/database"
        - $ref: "#/components/parameters/shard"
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/MigrationInput"}}}
      responses:
        "200":
          description: Success
          content: {application/json: {schema: {$ref: "#/components/schemas/Shard"}}}
        default: {$ref: "#/components/responses/Failure"}
  /v1/activity:
    get:
      operationId: listActivity
      summary: Latencies, and the load and lag of each shard; idle databases have a lag only if they are named
      x-scopes: [read, write, admin, monitor]
      parameters:
        - $ref: "#/components/parameters/onlyDatabase"
        - $ref: "#/components/parameters/onlyDatabaseId"
        - $ref: "#/components/parameters/search"
        - $ref: "#/components/parameters/order"
        - $ref: "#/components/parameters/parentId"
        - $ref: "#/components/parameters/cursor"
        - $ref: "#/components/parameters/activityLimit"
      responses:
        "200":
          description: Success
          content: {application/json: {schema: {$ref: "#/components/schemas/ActivityPage"}}}
        default: {$ref: "#/components/responses/Failure"}
  /v1/quarantine:
    get:
      operationId: listQuarantine
      summary: The quarantined pages of the shards that are loaded
      x-scopes: [read, write, admin, monitor]
      parameters:
        - $ref: "#/components/parameters/onlyDatabase"
        - $ref: "#/components/parameters/onlyDatabaseId"
      responses:
        "200":
          description: Success
          content: {application/json: {schema: {$ref: "#/components/schemas/Quarantine"}}}
        default: {$ref: "#/components/responses/Failure"}
  /v1/scrub:
    get:
      operationId: getScrub
      summary: The last scrub pass and the findings of each worker
      x-scopes: [cluster-admin]
      parameters:
        - $ref: "#/components/parameters/onlyDatabase"
        - $ref: "#/components/parameters/onlyDatabaseId"
      responses:
        "200":
          description: Success
          content: {application/json: {schema: {$ref: "#/components/schemas/Scrub"}}}
        default: {$ref: "#/components/responses/Failure"}
    post:
      operationId: startScrub
      summary: Starts a scrub pass; poll until no worker is_running
      x-scopes: [cluster-admin]
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/ScrubInput"}}}
      responses:
        "202":
          description: Success
          content: {application/json: {schema: {$ref: "#/components/schemas/Scrub"}}}
        default: {$ref: "#/components/responses/Failure"}
components:
  securitySchemes:
    token: {type: http, scheme: bearer, bearerFormat: JWT}
  responses:
    Failure:
      description: >-
        307 from a standby, with the active controller in Location; 400, 405, 413 or 431 for an
        invalid request; 401 or 403 for the token; 404; 409 for a conflict; 503 or 504 if the cluster
        did not answer, in which case a change may still take effect.
      content: {application/json: {schema: {$ref: "#/components/schemas/Error"}}}
  parameters:
    node: {name: node, in: path, required: true, schema: {type: string}}
    database:
      name: database
      in: path
      required: true
      description: >-
        The present name. With `-`, the parameter or member `database` can give it instead, which a
        client that normalizes paths needs for `.` and `..`. So can `database_id`, which no rename affects
      schema: {type: string}
    shard: {name: shard, in: path, required: true, schema: {type: integer}}
    lsn: {name: lsn, in: query, required: true, schema: {$ref: "#/components/schemas/Lsn"}}
    holder:
      name: holder
      in: query
      description: The holder of an ActiveLease. The default is that of createLease
      schema: {type: string, default: ""}
    force:
      name: force
      in: query
      description: Skips the check for a live writer
      schema: {type: boolean, default: false}
    onlyDatabase: {name: database, in: query, description: Default all, schema: {type: string}}
    onlyDatabaseId:
      name: database_id
      in: query
      description: In place of database
      schema: {type: integer, minimum: 1}
    search:
      name: search
      in: query
      description: Part of the name, in any letter case
      schema: {type: string}
    order:
      name: order
      in: query
      description: load gives one page of those that lack servers, and then of those in use, the busiest first
      schema: {enum: [name, load], default: name}
    parentId:
      name: parent_id
      in: query
      description: Selects the branches of this database, by name
      schema: {type: integer, minimum: 1}
    cursor: {name: cursor, in: query, description: The last next_cursor, schema: {type: string}}
    limit: {name: limit, in: query, schema: {type: integer, minimum: 1, maximum: 1000, default: 100}}
    activityLimit:
      name: limit
      in: query
      schema: {type: integer, minimum: 1, maximum: 100, default: 25}
  schemas:
    Lsn: {type: string, pattern: "^[0-9A-Fa-f]+/[0-9A-Fa-f]+$"}
    OptionalLsn: {type: [string, "null"], pattern: "^[0-9A-F]+/[0-9A-F]+$"}
    Error:
      type: object
      additionalProperties: false
      required: [error]
      properties:
        error: {$ref: "#/components/schemas/ErrorDetails"}
    ErrorDetails:
      type: object
      additionalProperties: false
      required: [code, message]
      properties:
        code: {type: string}
        message: {type: string}
    Cluster:
      type: object
      additionalProperties: false
      required: [database_count, unavailable_database_count, shard_count, controllers,
        shard_servers, capacity, splits, slowed_writer_count, slowed_writers]
      properties:
        database_count: {type: integer}
        unavailable_database_count:
          type: [integer, "null"]
          description: Those without a log majority or a shard's servers. Null before active version 8
        shard_count: {type: integer}
        controllers: {type: array, items: {$ref: "#/components/schemas/Controller"}}
        shard_servers: {type: array, items: {$ref: "#/components/schemas/ServerLoad"}}
        capacity:
          description: For log servers and for shard servers. Empty before active version 9
          type: array
          items: {$ref: "#/components/schemas/RoleCapacity"}
        splits: {type: array, items: {$ref: "#/components/schemas/SplitState"}}
        slowed_writer_count: {type: integer}
        slowed_writers:
          description: At most 100, those with a rate limit last
          type: array
          items: {$ref: "#/components/schemas/SlowedWriter"}
    RoleCapacity:
      type: object
      additionalProperties: false
      required: [role, utilization_percent, utilization_after_zone_loss_percent,
        lacks_capacity_for_zone_loss]
      properties:
        role: {type: string, enum: [log-server, shard-server]}
        utilization_percent:
          type: integer
          description: The mean busy time of the event loops of the servers that are up
        utilization_after_zone_loss_percent:
          type: integer
          description: The same if the other zones did the work of the largest one. 0 with one zone
        lacks_capacity_for_zone_loss:
          type: boolean
          description: That figure has been above 70 for a minute
    SlowedWriter:
      type: object
      additionalProperties: false
      required: [name, id, commit_latency, writer_slowdown]
      properties:
        name: {type: string}
        id: {type: integer}
        commit_latency: {$ref: "#/components/schemas/Latency"}
        writer_slowdown: {$ref: "#/components/schemas/WriterSlowdown"}
    Latency:
      description: Of the last 5 to 10 s, at the servers. Null without requests, and before active version 9
      type: [object, "null"]
      additionalProperties: false
      required: [count, p50_us, p99_us, max_pending_us]
      properties:
        count: {type: integer, description: Of the answered requests}
        p50_us: {type: [integer, "null"]}
        p99_us: {type: [integer, "null"]}
        max_pending_us: {type: integer, description: The age of the oldest request without an answer}
    WriterSlowdown:
      description: Null unless the writer is slowed
      type: [object, "null"]
      additionalProperties: false
      required: [cause, shard_id, max_log_bytes_per_second, duration_ms, description]
      properties:
        cause:
          enum: [replication, journal_writes, journal_space, archive, shard_lag, shard_load,
            shard_write_pressure, rate_limit, slow_commits, unknown]
        shard_id: {type: [integer, "null"], description: For the three causes that concern a shard}
        max_log_bytes_per_second: {type: [integer, "null"], description: For rate_limit}
        duration_ms: {type: [integer, "null"], description: "Since the delays began; null for slow_commits"}
        description: {type: string}
    Controller:
      type: object
      additionalProperties: false
      required: [name, address, http_address, is_up, is_active]
      properties:
        http_address: {type: [string, "null"], description: "Null unless it is up"}
        name: {type: string}
        address: {type: string}
        is_up: {type: boolean}
        is_active: {type: boolean}
    ServerLoad:
      type: object
      additionalProperties: false
      required: [name, load_percent, reads_per_second, ingested_bytes_per_second]
      properties:
        name: {type: string}
        load_percent: {type: integer, description: "Of the busiest worker"}
        reads_per_second: {type: integer}
        ingested_bytes_per_second: {type: integer}
    SplitState:
      type: object
      additionalProperties: false
      required: [database, parent_id, child_ids, state, cutover_lsn, unix_time_ms]
      properties:
        database: {type: string}
        parent_id: {type: integer}
        child_ids: {type: array, items: {type: integer}}
        state: {enum: [running, committed, aborted]}
        cutover_lsn: {$ref: "#/components/schemas/OptionalLsn"}
        unix_time_ms: {type: integer, description: "Of its end, or of its start while it runs"}
    Nodes:
      type: object
      additionalProperties: false
      required: [nodes, controllers, active_version]
      properties:
        nodes: {type: array, items: {$ref: "#/components/schemas/Node"}}
        controllers:
          type: array
          items:
            type: object
            additionalProperties: false
            required: [name, version]
            properties:
              name: {type: string}
              version: {type: integer}
        active_version: {type: integer}
    Node:
      type: object
      additionalProperties: false
      required: [name, role, zone, address, worker_count, incarnation, is_up, is_draining,
        is_lost, replica_count, leader_count, pending_move_count, version]
      properties:
        name: {type: string}
        role: {enum: [log-server, shard-server]}
        zone: {type: string}
        address: {type: string}
        worker_count: {type: integer}
        incarnation: {type: integer}
        is_up: {type: boolean}
        is_draining: {type: boolean}
        is_lost: {type: boolean}
        replica_count: {type: integer}
        leader_count: {type: integer}
        version: {type: integer, description: "Of the program of its last start"}
        pending_move_count: {type: integer, description: "What a drain still has to move"}
    DatabasePage:
      type: object
      additionalProperties: false
      required: [databases, next_cursor]
      properties:
        databases: {type: array, items: {$ref: "#/components/schemas/DatabaseSummary"}}
        next_cursor: {type: [string, "null"], description: "Null on the last page"}
    DatabaseSummary:
      type: object
      additionalProperties: false
      required: [name, id, shard_count, stripe_size, retention_seconds, validation_state]
      properties:
        name: {type: string}
        id: {type: integer}
        shard_count: {type: integer}
        stripe_size: {type: integer}
        retention_seconds: {type: integer}
        validation_state: {$ref: "#/components/schemas/ValidationState"}
    ValidationState: {enum: [pending, valid, refused, undecidable, blocked, accepted]}
    NewBranch:
      type: object
      additionalProperties: false
      required: [name]
      properties:
        name: {type: string}
        lsn: {$ref: "#/components/schemas/Lsn", description: "Default: the end of the log"}
        time: {type: string, description: "In place of lsn, with a UTC offset, as for restore --time"}
        retention_seconds: {type: integer, description: "Default: that of the parent"}
        database: {type: string, description: "The parent, if the path has - in its place"}
        database_id: {type: integer, minimum: 1, description: In place of database}
    NewName:
      type: object
      additionalProperties: false
      required: [name]
      properties:
        name: {type: string}
    BranchOrigin:
      description: Null unless the database is a branch. The parent may have been deleted
      type: [object, "null"]
      additionalProperties: false
      required: [parent_id, lsn]
      properties:
        parent_id: {type: integer}
        lsn: {$ref: "#/components/schemas/Lsn"}
    Database:
      type: object
      additionalProperties: false
      required: [name, id, commit_lsn, retention_lsn, consistent_lsn, is_importing, stripe_size,
        validation, map_version, log, branch, shards, postgres_version, read_latency,
        commit_latency, writer_slowdown]
      properties:
        read_latency: {$ref: "#/components/schemas/Latency"}
        commit_latency: {$ref: "#/components/schemas/Latency"}
        writer_slowdown: {$ref: "#/components/schemas/WriterSlowdown"}
        name: {type: string}
        id: {type: integer}
        consistent_lsn:
          $ref: "#/components/schemas/OptionalLsn"
          description: "The end of the base backup; 0/0 without one, null if it does not state its end"
        postgres_version:
          type: [integer, "null"]
          description: "The major version; null until the database has a base backup or WAL"
        validation:
          type: object
          additionalProperties: false
          required: [state, first_readable_lsn, error]
          properties:
            state: {$ref: "#/components/schemas/ValidationState"}
            first_readable_lsn: {$ref: "#/components/schemas/OptionalLsn"}
            error: {type: [string, "null"], description: "Why the database is not readable"}
        branch: {$ref: "#/components/schemas/BranchOrigin"}
        is_importing: {type: boolean, description: "An import is running or has been interrupted"}
        commit_lsn: {$ref: "#/components/schemas/Lsn"}
        retention_lsn: {$ref: "#/components/schemas/Lsn"}
        stripe_size: {type: integer}
        map_version: {type: integer}
        log: {$ref: "#/components/schemas/Log"}
        shards: {type: array, items: {$ref: "#/components/schemas/Shard"}}
    Log:
      type: object
      additionalProperties: false
      required: [leader, epoch, members, leaving_members]
      properties:
        leader: {type: string}
        epoch: {type: integer}
        members: {type: array, items: {type: string}}
        leaving_members: {type: array, items: {type: string}}
    Shard:
      type: object
      additionalProperties: false
      required: [id, state, hash_range, start_lsn, end_lsn, server, replicas, hot_stripe,
        parent_id, partitions]
      properties:
        id: {type: integer}
        state: {enum: [staged, active, sealed]}
        hash_range: {type: string, pattern: "^[0-9a-f]{8}-[0-9a-f]{8}$"}
        start_lsn: {$ref: "#/components/schemas/OptionalLsn"}
        end_lsn: {$ref: "#/components/schemas/OptionalLsn"}
        server: {type: [string, "null"], description: "The primary"}
        replicas: {type: array, items: {type: string}}
        hot_stripe: {type: [string, "null"]}
        parent_id: {type: [integer, "null"]}
        partitions: {type: array, items: {$ref: "#/components/schemas/Partition"}}
    Partition:
      type: object
      additionalProperties: false
      required: [id, hash_range, server, worker]
      properties:
        id: {type: integer, description: "As shard_id in logs, error messages and object names"}
        hash_range: {type: string, pattern: "^[0-9a-f]{8}-[0-9a-f]{8}$"}
        server: {type: string, description: "Differs from the shard's only while that moves"}
        worker: {type: integer}
    DatabaseIdentity:
      type: object
      additionalProperties: false
      required: [name, id]
      properties:
        name: {type: string}
        id: {type: integer}
    Replicas:
      type: object
      additionalProperties: false
      required: [replicas]
      properties:
        replicas: {type: array, items: {$ref: "#/components/schemas/Replica"}}
    Replica:
      type: object
      additionalProperties: false
      required: [id, partition_id, server, worker, replayed_lsn, published_lsn, stored_bytes,
        read_count, error]
      properties:
        partition_id: {type: integer}
        worker: {type: integer}
        id: {type: integer}
        server: {type: string}
        replayed_lsn: {$ref: "#/components/schemas/OptionalLsn"}
        published_lsn: {$ref: "#/components/schemas/OptionalLsn"}
        stored_bytes: {type: [integer, "null"]}
        read_count: {type: [integer, "null"]}
        error: {type: [string, "null"]}
        piece_counts: {type: object, additionalProperties: {type: integer}}
    Lease:
      type: object
      additionalProperties: false
      required: [lsn, duration_seconds]
      properties:
        lsn: {$ref: "#/components/schemas/Lsn"}
        duration_seconds: {type: integer, description: "At most 30 days"}
    Retention:
      type: object
      additionalProperties: false
      required: [retention_seconds, retention_lsn, leases]
      properties:
        retention_seconds: {type: integer}
        retention_lsn: {$ref: "#/components/schemas/Lsn"}
        leases: {type: array, items: {$ref: "#/components/schemas/ActiveLease"}}
    ActiveLease:
      type: object
      additionalProperties: false
      required: [lsn, expiry_unix_time_ms, holder]
      properties:
        lsn: {$ref: "#/components/schemas/Lsn"}
        expiry_unix_time_ms: {type: integer}
        holder: {type: string, description: "Empty for a lease of createLease"}
    RetentionInput:
      type: object
      additionalProperties: false
      required: [retention_seconds]
      properties:
        retention_seconds: {type: integer, minimum: 0}
    Usage:
      type: object
      additionalProperties: false
      required: [id, lsn, logical_bytes, stored_bytes, log_bytes, read_count]
      properties:
        id: {type: integer}
        lsn: {$ref: "#/components/schemas/Lsn", description: "The end of the log"}
        logical_bytes: {type: integer, description: "Of all relation forks at lsn"}
        stored_bytes: {type: integer, description: "In the object store, without inherited files"}
        log_bytes: {type: integer, description: "WAL and imported pages, up to lsn"}
        read_count: {type: integer, description: "Of pages and fork sizes"}
    Limits:
      type: object
      additionalProperties: false
      required: [max_log_bytes_per_second, max_logical_bytes, max_lease_seconds, exceeds_size_limit]
      properties:
        max_log_bytes_per_second: {type: integer, description: "0 is no limit"}
        max_logical_bytes: {type: integer, description: "0 is no limit"}
        max_lease_seconds: {type: integer, description: "0 is no limit"}
        exceeds_size_limit: {type: boolean, description: "At the last measurement"}
    LimitsInput:
      type: object
      additionalProperties: false
      properties:
        max_log_bytes_per_second: {type: integer, minimum: 0, description: "0, or at least 1048576"}
        max_logical_bytes: {type: integer, minimum: 0}
        max_lease_seconds: {type: integer, minimum: 0, description: "0, or at least 60"}
    Split:
      type: object
      additionalProperties: false
      required: [cutover_lsn, parent_id, children]
      properties:
        cutover_lsn: {$ref: "#/components/schemas/Lsn"}
        parent_id: {type: integer}
        children: {type: array, items: {$ref: "#/components/schemas/Shard"}}
    Merge:
      type: object
      additionalProperties: false
      required: [cutover_lsn, parent_ids, shard]
      properties:
        cutover_lsn: {$ref: "#/components/schemas/Lsn"}
        parent_ids: {type: array, items: {type: integer}}
        shard: {$ref: "#/components/schemas/Shard"}
    ActivityPage:
      type: object
      additionalProperties: false
      required: [databases, next_cursor]
      properties:
        databases: {type: array, items: {$ref: "#/components/schemas/DatabaseActivity"}}
        next_cursor: {type: [string, "null"], description: "Null on the last page"}
    DatabaseActivity:
      type: object
      additionalProperties: false
      required: [name, has_utf8_name, id, is_log_reachable, commit_lsn, retention_lsn, log_leader,
        branch, shards, read_latency, commit_latency, writer_slowdown]
      properties:
        read_latency: {$ref: "#/components/schemas/Latency"}
        commit_latency: {$ref: "#/components/schemas/Latency"}
        writer_slowdown: {$ref: "#/components/schemas/WriterSlowdown"}
        has_utf8_name: {type: boolean, description: "Otherwise name has U+FFFD for the invalid bytes"}
        is_log_reachable: {type: [boolean, "null"], description: "Null if the leader was not asked"}
        name: {type: string}
        id: {type: integer}
        commit_lsn: {$ref: "#/components/schemas/OptionalLsn"}
        retention_lsn: {$ref: "#/components/schemas/Lsn"}
        branch: {$ref: "#/components/schemas/BranchOrigin"}
        parent_name:
          type: [string, "null"]
          description: For a named branch and a token of the cluster. Null if the parent is deleted
        log_leader: {type: string}
        shards: {type: array, items: {$ref: "#/components/schemas/ShardActivity"}}
    ShardActivity:
      type: object
      additionalProperties: false
      required: [id, state, hash_range, start_lsn, end_lsn, server, replicas, hot_stripe,
        parent_id, reads_per_second, ingested_bytes_per_second, lag_bytes, stored_bytes,
        is_reachable, partitions]
      properties:
        partitions: {type: array, items: {$ref: "#/components/schemas/Partition"}}
        is_reachable: {type: [boolean, "null"], description: "Null if the primary was not asked"}
        id: {type: integer}
        state: {enum: [staged, active, sealed]}
        hash_range: {type: string, pattern: "^[0-9a-f]{8}-[0-9a-f]{8}$"}
        start_lsn: {$ref: "#/components/schemas/OptionalLsn"}
        end_lsn: {$ref: "#/components/schemas/OptionalLsn"}
        server: {type: [string, "null"], description: "The primary"}
        replicas: {type: array, items: {type: string}}
        hot_stripe: {type: [string, "null"]}
        parent_id: {type: [integer, "null"]}
        reads_per_second: {type: integer}
        ingested_bytes_per_second: {type: integer}
        lag_bytes: {type: [integer, "null"], description: "Committed WAL that the primary lacks"}
        stored_bytes: {type: [integer, "null"]}
    Quarantine:
      type: object
      additionalProperties: false
      required: [entry_count, entries, unreachable_servers]
      properties:
        entry_count: {type: integer, description: "Over all replicas; at most 200 are listed"}
        entries: {type: array, items: {$ref: "#/components/schemas/QuarantineEntry"}}
        unreachable_servers: {type: array, items: {type: string}}
    QuarantineEntry:
      type: object
      additionalProperties: false
      required: [database, shard_id, server, keys, first_lsn, cause]
      properties:
        database: {type: string}
        shard_id: {type: integer}
        server: {type: string}
        keys: {type: string, description: "One key, or FIRST to LAST"}
        first_lsn: {$ref: "#/components/schemas/Lsn"}
        cause: {type: string}
    Scrub:
      type: object
      additionalProperties: false
      required: [workers, findings, unrepaired_count]
      properties:
        workers: {type: array, items: {$ref: "#/components/schemas/ScrubWorker"}}
        findings: {type: array, items: {$ref: "#/components/schemas/Finding"}}
        unrepaired_count: {type: integer}
    ScrubWorker:
      type: object
      additionalProperties: false
      required: [server, worker, is_running, pass_count, finish_unix_time_ms, verified_bytes,
        error]
      properties:
        server: {type: string}
        worker: {type: integer}
        is_running: {type: boolean}
        pass_count: {type: integer}
        finish_unix_time_ms: {type: integer}
        verified_bytes: {type: integer}
        error: {type: [string, "null"]}
    Finding:
      type: object
      additionalProperties: false
      required: [server, worker, unix_time_ms, target, database_id, name, repaired_from, cause]
      properties:
        server: {type: string}
        worker: {type: integer}
        unix_time_ms: {type: integer}
        target: {type: string}
        database_id: {type: integer}
        name: {type: string}
        repaired_from: {type: [string, "null"]}
        cause: {type: string}
    NoInput:
      type: object
      additionalProperties: false
      properties: {}
    NewDatabase:
      type: object
      additionalProperties: false
      required: [name, shard_count]
      properties:
        name: {type: string, description: "1 to 255 bytes without control characters"}
        shard_count: {type: integer, minimum: 1, maximum: 1024}
        stripe_size: {type: integer, minimum: 1, default: 2048}
        retention_seconds: {type: integer, minimum: 0, default: 86400}
    SplitInput:
      type: object
      additionalProperties: false
      properties:
        cut_hash: {type: string, description: "Hexadecimal; default the median of the load"}
    MergeInput:
      type: object
      additionalProperties: false
      required: [with]
      properties:
        with: {type: integer, description: "The ID of an adjacent active shard"}
    MigrationInput:
      type: object
      additionalProperties: false
      properties:
        to: {type: string, description: "A shard server; default the least loaded"}
    ScrubInput:
      type: object
      additionalProperties: false
      properties:
        database: {type: string, description: "Default all"}
        rate_mib: {type: integer, minimum: 1, description: "MiB/s of each worker"}
