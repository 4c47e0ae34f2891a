tfb_add_test(simulator SHARD_COUNT 12 tfb_simulation)
