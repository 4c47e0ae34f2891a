tfb_add_library(scheduler tfb_protocol tfb_consensus)
file(GLOB layer_sources CONFIGURE_DEPENDS */*.cpp ../upgrade/state/*.cpp)
target_sources(tfb_scheduler PRIVATE ${layer_sources})
