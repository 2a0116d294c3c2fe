package io.evenkeel.rest.index;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.evenkeel.map.Command;
import io.evenkeel.schema.Schema;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class NoveltiesTest {
  @ParameterizedTest
  @ValueSource(
      strings = {
        "'dynamic_templates': []",
        "'_source': {'excludes': []}",
        "'properties': {'a': {'type': 'ip'}}",
        "'properties': {'a': {'type': 'long_range'}}",
        "'properties': {'a': {'type': 'search_as_you_type'}}",
        "'properties': {'a': {'type': 'text', 'norms': false}}"
      })
  void noMappingReachesANodeThatCannotReadIt(String mappings) {
    String definition =
        Schema.define(("{'mappings': {" + mappings + "}}").replace('\'', '"').getBytes(UTF_8));
    var change = new CatalogChange(Catalog.EMPTY, 16);
    change.create("jobs", Schema.parse(definition), Schema.parse(definition).aliases(), 1);
    Command.ChangeIndexes command = change.command();

    assertThatThrownBy(() -> new Proposals(16).check(command, List.of()))
        .hasMessageContaining("upgraded");
    new Proposals(17).check(command, List.of());
  }
}
