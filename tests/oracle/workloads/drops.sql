-- Drops relations in each kind of transaction record.
CREATE PROCEDURE drops_create_table(name text) LANGUAGE plpgsql AS $$
BEGIN
    EXECUTE format('CREATE TABLE %I (id int PRIMARY KEY, label text)', name);
    EXECUTE format('INSERT INTO %I SELECT generate_series(1, 1000)', name);
END $$;

-- COMMIT, of a table with all three forks.
CALL drops_create_table('drops_committed');
VACUUM drops_committed;
DROP TABLE drops_committed;

-- ABORT, of a transaction and of a subtransaction.
BEGIN;
CALL drops_create_table('drops_aborted');
ROLLBACK;
BEGIN;
CALL drops_create_table('drops_kept');
SAVEPOINT before_creation;
CALL drops_create_table('drops_rolled_back');
DROP TABLE drops_kept;
ROLLBACK TO before_creation;
COMMIT;

-- PREPARE drops nothing. COMMIT_PREPARED drops the old files, and ABORT_PREPARED the new ones.
CALL drops_create_table('drops_first');
CALL drops_create_table('drops_second');
BEGIN;
DROP TABLE drops_first;
CALL drops_create_table('drops_first_replacement');
PREPARE TRANSACTION 'drops_commit';
BEGIN;
DROP TABLE drops_second;
CALL drops_create_table('drops_second_replacement');
PREPARE TRANSACTION 'drops_abort';
CHECKPOINT;
COMMIT PREPARED 'drops_commit';
ROLLBACK PREPARED 'drops_abort';
