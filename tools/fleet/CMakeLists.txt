add_component(fleet LIBRARIES pagestore_cli)
# Commands register themselves, so no symbol refers to their object files.
set_property(TARGET fleet_client PROPERTY LINK_LIBRARY_OVERRIDE "WHOLE_ARCHIVE,pagestore_fleet")
