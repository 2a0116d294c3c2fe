package io.evenkeel.tools.load;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.node.TextNode;
import io.evenkeel.tools.client.ClientJson;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class IdsTest {
  @Test
  void idsFromContentSurviveTheLossOfAnEarlierRow() {
    List<String> today = ids(List.of("title"), "{'title':'a'}", "{'title':'b'}", "{'title':'b'}");

    assertThat(today).doesNotHaveDuplicates();
    assertThat(ids(List.of("title"), "{'title':'b'}", "{'title':'b'}"))
        .isEqualTo(today.subList(1, 3));
  }

  @Test
  void aGuessedFieldCostsNoRow() {
    assertThat(
            ids(List.of("company_id", "jobId"), "{'jobId':'7~2'}", "{'jobId':7}", "{'jobId':7.0}"))
        .containsExactly("7~2", "7", "7~3");
  }

  @Test
  void anOwnIdMayLookLikeAPlaceholderIfTheUserVouchesForIt() {
    var row = new FileRow.Listing(1, ClientJson.object(), TextNode.valueOf("NA"));

    assertThat(Ids.own().stated(row)).isEqualTo(new Ids.Id("NA", false));
  }

  private static List<String> ids(List<String> fields, String... rows) {
    Ids ids = Ids.guessed(Objects.requireNonNullElse(Ids.likeliest(fields), ""));
    var namesakes = new Namesakes(false);
    return Stream.of(rows)
        .map(json -> json.replace('\'', '"').getBytes(UTF_8))
        .map(
            source -> {
              var row = new FileRow.Listing(1, (ObjectNode) ClientJson.parse(source), null);
              Ids.Id id = ids.stated(row);
              return id == null
                  ? ids.fromContent(row.fields())
                  : namesakes
                      .place(new BulkItem(1, id.text(), BulkItem.Guard.EQUAL, 0, source))
                      .id();
            })
        .toList();
  }
}
