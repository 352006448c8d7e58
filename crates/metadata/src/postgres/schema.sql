select pg_advisory_xact_lock(-1);

create table if not exists records (
    partition integer not null,
    key bytea not null,
    version bytea not null,
    value bytea not null,
    primary key (partition, key)
) with (fillfactor = 90);

-- A null version demands that its key be absent, and a null value deletes.
create or replace function apply(
    place integer, stamp bytea,
    condition_keys bytea[], condition_versions bytea[], write_keys bytea[], write_values bytea[]
) returns boolean language plpgsql set plan_cache_mode = force_generic_plan as $$
begin
    -- An absent key has no row to lock, so a partition's commits take turns.
    perform pg_advisory_xact_lock(place);
    for i in 1..cardinality(condition_keys) loop
        if (select version from records where partition = place and key = condition_keys[i])
            is distinct from condition_versions[i] then
            return false;
        end if;
    end loop;
    for i in 1..cardinality(write_keys) loop
        if write_values[i] is null then
            delete from records where partition = place and key = write_keys[i];
        else
            insert into records values (place, write_keys[i], stamp, write_values[i])
            on conflict (partition, key) do update set version = stamp, value = excluded.value;
        end if;
    end loop;
    return true;
end $$;
