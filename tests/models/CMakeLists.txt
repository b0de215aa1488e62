# Verifies each Spin model, and checks that it fails without each of its rules.
foreach(name IN ITEMS chain_lease clock_page loop_rule)
  set(model ${PROJECT_SOURCE_DIR}/models/${name}.pml)
  set(check_model ${PROJECT_SOURCE_DIR}/models/check_model.sh ${model})
  set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${model})
  add_test(NAME models.${name} COMMAND ${check_model})

  file(READ ${model} model_text)
  string(REGEX MATCHALL "WITHOUT_[A-Z_]+" removed_rules "${model_text}")
  foreach(removed_rule IN LISTS removed_rules)
    add_test(NAME models.${name}.${removed_rule} COMMAND ${check_model} ${removed_rule})
  endforeach()
endforeach()
