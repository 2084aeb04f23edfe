-- mode() counts the values that are equal in citext as one value.
CREATE EXTENSION citext;
CREATE TABLE shipments (shipment_id int, carrier citext) WITH (mpp.distributed_by = 'shipment_id');
INSERT INTO shipments VALUES (1, 'DHL'), (2, 'dhl'), (3, 'Dhl'), (4, 'UPS'), (5, 'UPS');
-- Control: GROUP BY.
SELECT lower(carrier), count(*) FROM shipments GROUP BY carrier ORDER BY 2 DESC;
SELECT lower(mode() WITHIN GROUP (ORDER BY carrier)) FROM shipments;
DROP TABLE shipments;
DROP EXTENSION citext;
