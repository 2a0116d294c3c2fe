package io.evenkeel.tools.load;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.evenkeel.testing.TestCluster;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Ids from content should outlast a change of the index's types. */
class RetypedFieldsIT {
  private static final String HEADINGS = "title,grade,posted,open,hours\n";
  private static final int ROWS = 200;

  /** Only one row has hours, and one has no date. */
  private static final String FEED =
      HEADINGS
          + repeat(ROWS - 2, "Nurse %1$d,%1$d,1/31/2024,t,\n"::formatted)
          + "Cook,1,2/1/2024,f,38.5\nPorter,2,n/a,f,\n";

  private final TestCluster cluster = TestCluster.shared();

  @TempDir Path folder;

  @Test
  void fieldsLoseTheirTypesOneAfterAnother() throws Exception {
    List<String> ids = load(FEED);
    assertThat(ids).hasSize(ROWS);

    String fields = "'title':{'type':'text'}";
    for (String name : List.of("hours", "grade", "posted", "open")) {
      fields += ",'%s':{'type':'keyword'}".formatted(name);
      retype("{'properties':{" + fields + "}}");

      assertThat(load(FEED))
          .as("after the change of " + name)
          .hasSameSizeAs(ids)
          .hasSameElementsAs(ids);
    }
  }

  @Test
  void rowsOfBeforeAndAfterAFieldGainedItsTypeAreBothFound() throws Exception {
    cluster.send("PUT", "/jobs", "{\"mappings\":{\"dynamic\":false}}").orThrow();
    load(FEED);
    addField("grade", "long");

    assertThat(load(FEED + "Vet,3,1/31/2024,t,\n")).as("after the change").hasSize(ROWS + 1);
    addField("posted", "date");
    assertThat(load(FEED + "Vet,3,1/31/2024,t,\n")).as("after the change").hasSize(ROWS + 1);
  }

  @Test
  void rowsThatAnotherTypeWouldMakeEqualStayApart() throws Exception {
    String old = "{\"title\":\"Cook\",\"region\":null}\n{\"title\":\"Vet\",\"region\":\"EU\"}\n";
    load(old);

    assertThat(load("{\"title\":\"Cook\",\"region\":\"NA\"}\n" + old)).hasSize(3);
  }

  @Test
  void aDateWithItsDayAndMonthSwappedIsAnotherListing() throws Exception {
    load(FEED);

    assertThat(load(FEED.replace("2/1/2024", "1/2/2024"), "--append")).hasSize(ROWS + 1);
  }

  @Test
  void aRedefinitionKeepsTheIdsAndHowTheirNumbersWereRead() throws Exception {
    String feed = "title;staff;hours\nKoch;45.000;38,5\nPfleger;1.200;40\n";
    List<String> ids = load(feed);
    String fields = "{'mappings':{'properties':{'staff':{'type':'keyword'}}}}".replace('\'', '"');
    cluster.send("POST", "/jobs/_redefine?wait_for_completion=true", fields).orThrow();

    assertThat(load(feed)).containsExactlyInAnyOrderElementsOf(ids);
  }

  @Test
  void withoutARecordOfTheTypesItAsks() throws Exception {
    load(FEED);
    cluster.send("PUT", "/jobs/_mapping", "{\"_meta\":{}}").orThrow();
    retype("{'properties':{'grade':{'type':'keyword'}}}");

    assertThatThrownBy(() -> load(FEED)).hasMessageContaining("--append");
  }

  @Test
  void theRecordDisturbsNeitherTheUsersMetaNorADefinition() throws Exception {
    String definition = "{\"mappings\":{\"_meta\":{\"owner\":\"Ann\"}}}";
    String option = "--definition=" + Files.writeString(folder.resolve("definition"), definition);
    load(FEED, option);

    assertThat(load(FEED, option)).hasSize(ROWS);
    assertThat(cluster.send("GET", "/jobs/_mapping", "").text()).contains("Ann", "id_types");
  }

  private static String repeat(int times, IntFunction<String> text) {
    return IntStream.range(0, times).mapToObj(text).collect(joining());
  }

  private void addField(String name, String type) {
    String mapping = "{\"properties\":{\"%s\":{\"type\":\"%s\"}}}".formatted(name, type);
    cluster.send("PUT", "/jobs/_mapping", mapping).orThrow();
  }

  /** Keeps the ids and the sources, as a redefinition does. */
  private void retype(String mappings) throws Exception {
    Path export = folder.resolve("export");
    String url = "--url=" + cluster.url();
    InProcess.run(new ExportCommand(), export, url, "--index=jobs", "--overwrite");
    cluster.send("DELETE", "/jobs", "").orThrow();
    cluster.send("PUT", "/jobs", ("{'mappings':" + mappings + "}").replace('\'', '"')).orThrow();
    InProcess.run(new LoadCommand(), export, url, "--index=jobs", "--keep-definition");
  }

  /** Returns the index's ids. */
  private List<String> load(String text, String... options) throws Exception {
    Path file = Files.writeString(folder.resolve("feed"), text);
    Stream<Object> usual = Stream.of(file, "--url=" + cluster.url(), "--index=jobs");
    InProcess.run(new LoadCommand(), Stream.concat(usual, Stream.of(options)).toArray());
    return cluster
        .send("GET", "/jobs/_export?size=1000", "")
        .orThrow()
        .json()
        .findValuesAsText("_id");
  }
}
