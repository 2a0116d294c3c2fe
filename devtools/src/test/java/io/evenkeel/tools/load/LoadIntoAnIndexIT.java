package io.evenkeel.tools.load;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import com.fasterxml.jackson.databind.JsonNode;
import io.evenkeel.testing.TestCluster;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** {@code load} keeps to the rules, the fields and the ids that an index already has. */
class LoadIntoAnIndexIT {
  private final TestCluster cluster = TestCluster.shared();

  @TempDir Path folder;

  @Test
  void aDynamicTemplateMapsAFilesNewFields() throws Exception {
    send(
        "PUT",
        "/jobs",
        "{'mappings': {'dynamic_templates': [{'names': {'match': '*_name', 'mapping': {'type': 'keyword'}}}]}}");
    send("PUT", "/jobs/_doc/1", "{'agency_name': 'Alder Staff Services'}");
    assertThat(typeOf("agency_name")).isEqualTo("keyword");

    assertThat(load("id,title,employer_name\n2,Cook,Birch Foods of York\n3,Vet,Cedar Farm\n"))
        .isZero();

    assertThat(typeOf("employer_name")).as("the loaded field's type").isEqualTo("keyword");
  }

  @Test
  void aFileOfChangesWhoseElementsAreAllEmptyLoadsAsTheWholeFeedDoes() throws Exception {
    String paid = "<job><id>1</id><title>Cook</title><pay unit='hour'>14</pay></job>";
    String unpaid = "<job><id>2</id><title>Intern</title><pay unit='hour'/></job>";
    assertThat(load("<jobs>" + paid + unpaid + "</jobs>")).isZero();
    assertThat(count()).isEqualTo(2);

    String changes = "<jobs>" + unpaid.replace("Intern", "Trainee") + "</jobs>";

    assertThatCode(() -> load(changes)).as("the load of the changes").doesNotThrowAnyException();
    assertThat(send("GET", "/jobs/_doc/2", "").at("/_source/title").asText()).isEqualTo("Trainee");
  }

  /**
   * Release 0.2.0 read no escapes, so its ids have both of a dump's backslashes. It left no record
   * of that, and a load with {@code --no-escapes} does.
   */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aDumpThatWasLoadedWithItsEscapesAsTextIsNotDoubled(boolean recorded) throws Exception {
    String dump = "id\ttitle\tnote\nHR\\\\1\tCook\t\\N\nHR\\\\2\tVet\t\\N\n";
    send(
        "POST",
        "/jobs/_bulk",
        """
        {'index': {'_id': 'HR\\\\\\\\1'}}
        {'title': 'Cook'}
        {'index': {'_id': 'HR\\\\\\\\2'}}
        {'title': 'Vet'}
        """);
    assertThat(load(dump, "--no-escapes")).isZero();
    assertThat(count()).isEqualTo(2);
    if (!recorded) {
      send("PUT", "/jobs/_mapping", "{'_meta': {'owner': 'hr'}}");
      assertThat(send("GET", "/jobs/_mapping", "").findValue("evenkeel_feeds")).isNull();
    }

    assertThat(load(dump)).isZero();
    assertThat(count()).as("the listings after a load with no option").isEqualTo(2);

    assertThat(load(dump, "--escapes")).isZero();
    assertThat(count()).as("the listings after a load with --escapes").isEqualTo(2);
  }

  private int load(String text, String... options) throws Exception {
    var arguments = new ArrayList<Object>(List.of(options));
    arguments.add(Files.writeString(folder.resolve("feed"), text));
    arguments.addAll(List.of("--url=" + cluster.url(), "--index=jobs", "--id-field=id"));
    return InProcess.run(new LoadCommand(), arguments.toArray());
  }

  private int count() {
    send("POST", "/jobs/_refresh", "");
    return send("GET", "/jobs/_count", "").path("count").asInt();
  }

  private String typeOf(String field) {
    return send("GET", "/jobs/_mapping", "")
        .at("/jobs/mappings/properties/" + field + "/type")
        .asText();
  }

  private JsonNode send(String method, String path, String body) {
    return cluster.send(method, path, body.replace('\'', '"')).orThrow().json();
  }
}
