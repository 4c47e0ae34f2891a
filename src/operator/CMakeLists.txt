tfb_add_library(operator tfb_scheduler tfb_ledger tfb_net tfb_config)
file(GLOB layer_sources CONFIGURE_DEPENDS */*.cpp)
target_sources(tfb_operator PRIVATE ${layer_sources})
