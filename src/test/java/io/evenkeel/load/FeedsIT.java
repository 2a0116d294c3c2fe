package io.evenkeel.load;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.evenkeel.testing.TestCluster;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Which listing a row of a feed becomes, and which it may replace. */
class FeedsIT {
  private final TestCluster cluster = TestCluster.shared();

  @TempDir Path folder;

  @Test
  void oneOtherListingAnywhereUnderTheFilesIdsRefusesIt() throws Exception {
    String nurses =
        IntStream.range(0, 700)
            .mapToObj(id -> id + ",Night nurse,St Mary's Hospital\n")
            .collect(Collectors.joining("", "id,title,firm\n", ""));
    load(nurses + "700,Porter,St Mary's Hospital\n");

    assertThatThrownBy(() -> load(nurses + "701,Cook,Diner\n700,Driver,St Mary's Hospital\n"))
        .hasMessageContainingAll("line 703", "--content-ids");

    assertThat(source("700")).contains("Porter");
    assertThat(cluster.send("GET", "/jobs/_doc/701", "").status()).isEqualTo(404);
  }

  @Test
  void aSentenceThatEveryRowHasMakesNoTwoAlike() throws Exception {
    String row =
        ",%1$s,%2$s,We are an employer of equal opportunity with homes all over the country\n";
    String feed =
        IntStream.range(0, 9)
            .mapToObj(id -> id + row)
            .collect(Collectors.joining("", "id,title,city,about\n", ""));
    load(feed.formatted("Registered nurse", "Leeds"));

    assertThatThrownBy(() -> load(feed.formatted("Dental nurse", "Bristol")))
        .hasMessageContaining("other listings");
  }

  @Test
  void aListingWhoseTextWasEditedIsStillTheSameListing() throws Exception {
    String row = "id,title,text\n1,Cook,We need somebody to make lunch for %s pupils every day\n";
    load(row.formatted("forty"));

    load(row.formatted("fifty"));

    assertThat(source("1")).contains("fifty");
  }

  @Test
  void rowsThatShareAnIdKeepTheirListingsWhateverTheirOrder() throws Exception {
    String headings = "job_id,title,city,pay\n";
    load(headings + "7,Nurse,Denver,1\n7,Nurse,Boston,2\n7,Nurse,Austin,3\n");

    load(headings + "7,Nurse,Austin,4\n7,Nurse,Boston,2\n");

    assertThat(source("7")).contains("Denver");
    assertThat(source("7~2")).contains("Boston");
    assertThat(source("7~3")).contains("Austin", "4");
    assertThat(ids()).hasSize(3);
  }

  @Test
  void theIdFieldIsTheOneThatWasNamed() throws Exception {
    load("id,_id,title\n1,a,Nurse\n1,b,Cook\n", "--id-field=_id");
    load("{\"_id\": \"c\", \"id\": 1}\n{\"_id\": \"d\", \"id\": 1}\n", "--id-field=_id");

    assertThat(ids()).containsExactlyInAnyOrder("a", "b", "c", "d");
  }

  @Test
  void aNamedIdIsSpelledAsAGuessedOneAndAPlaceholderIsNone() throws Exception {
    load("job_id,title\n101.0,Nurse\n");

    assertThatThrownBy(
            () -> load("job_id,title\n101.0,Nurse\nNaN,Cook\nNaN,Baker\n", "--id-field=job_id"))
        .hasMessageContaining("not loaded: 2;");

    assertThat(ids()).containsExactly("101");
  }

  private void load(String text, String... options) throws Exception {
    Path file = Files.writeString(folder.resolve("feed"), text);
    Stream<Object> usual = Stream.of(file, "--url=" + cluster.url(), "--index=jobs");
    InProcess.run(new LoadCommand(), Stream.concat(usual, Stream.of(options)).toArray());
  }

  private String source(String id) {
    return cluster.send("GET", "/jobs/_source/" + id, "").orThrow().text();
  }

  private List<String> ids() {
    return cluster.send("GET", "/jobs/_export", "").json().findValuesAsText("_id");
  }
}
