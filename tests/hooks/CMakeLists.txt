# An object library, so that its definition of is_test_hook_active replaces the weak one.
add_library(pagestore_hooks OBJECT hooks.cc)
target_link_libraries(pagestore_hooks PUBLIC pagestore_base)
