package io.evenkeel.tools.bench;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.evenkeel.runtime.CommandException;
import io.evenkeel.tools.client.ClientJson;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class TextFieldsTest {
  @Test
  void proseMakesTheDescriptionAndTheMostVariedShortTextTheTitle() {
    assertThat(TextFields.of(rows("role")))
        .isEqualTo(new TextFields("street", List.of("duties", "skills")));
    assertThat(TextFields.of(rows("Job Title")).title()).isEqualTo("Job Title");
  }

  @Test
  void aFileWithoutTextIsRefused() {
    assertThatThrownBy(() -> TextFields.of(List.of(ClientJson.object().put("salary", 1))))
        .isInstanceOf(CommandException.class);
  }

  private static List<ObjectNode> rows(String roleField) {
    return IntStream.range(0, 20)
        .mapToObj(
            row ->
                ClientJson.object()
                    .put("id", "id-" + row)
                    .put(roleField, "Cook grade " + row % 3)
                    .put("street", "Street " + row % 10)
                    .put("duties", "Make soup. ".repeat(30))
                    .put("skills", "Sharp knives. ".repeat(10)))
        .toList();
  }
}
