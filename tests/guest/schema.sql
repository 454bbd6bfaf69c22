CREATE TABLE accounts (id INTEGER PRIMARY KEY, balance INTEGER, padding BLOB);
CREATE INDEX accounts_by_balance ON accounts (balance);
INSERT INTO accounts SELECT value, 0, randomblob(300) FROM generate_series(0, 999);

CREATE TABLE transfers (source INTEGER, destination INTEGER, padding BLOB);
CREATE INDEX transfers_by_source ON transfers (source);
CREATE INDEX transfers_by_destination ON transfers (destination);
CREATE TRIGGER apply_transfer AFTER INSERT ON transfers BEGIN
  UPDATE accounts SET balance = balance - 1 WHERE id = new.source;
  UPDATE accounts SET balance = balance + 1 WHERE id = new.destination;
END;

CREATE VIEW inconsistent_accounts AS SELECT id FROM accounts WHERE balance !=
  (SELECT count(*) FROM transfers WHERE destination = id) - (SELECT count(*) FROM transfers WHERE source = id);
