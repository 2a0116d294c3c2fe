package io.evenkeel.tools.load;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A database's text dump gives the values that the database held, or is refused. */
class DatabaseDumpsTest {
  private static final String DUMP = "title\tmotto\nCook\t\\N\nBaker\t%s\n";
  private static final String SQL =
      """
      --
      -- PostgreSQL database dump
      --

      SET row_security = off;

      COPY public.jobs (id, title) FROM stdin;
      1\tCook
      2\tBaker
      \\.

      COPY public.users (id, password) FROM stdin;
      3\tsecret
      \\.
      """;

  @TempDir Path folder;

  @ParameterizedTest
  @ValueSource(strings = {"\"Up early\"", "\"\"", "\"Up\\nearly\""})
  void quotesThatMayEncloseAValueAreAskedAbout(String motto) {
    assertThatThrownBy(() -> Sample.read(folder, DUMP.formatted(motto)))
        .hasMessageContainingAll("line 3", "--no-quotes", "--quotes");
  }

  @Test
  void theAnswerIsObeyed() throws IOException {
    String dump = DUMP.formatted("\"Up early\"");

    assertThat(Sample.read(folder, dump, shape(0, List.of(), false)).rows())
        .endsWith("3: {'title':'Baker','motto':'\\'Up early\\''}");
    assertThat(Sample.read(folder, dump, shape(0, List.of(), true)).rows())
        .endsWith("3: {'title':'Baker','motto':'Up early'}");
  }

  @Test
  void oneQuoteThatEnclosesNothingShowsThatNoneDoes() throws IOException {
    assertThat(Sample.read(folder, DUMP.formatted("\"Up\"\nVet\t\"Star\" pets")).rows())
        .endsWith(
            "3: {'title':'Baker','motto':'\\'Up\\''}",
            "4: {'title':'Vet','motto':'\\'Star\\' pets'}");
  }

  @ParameterizedTest
  @ValueSource(strings = {"\"Up\nearly\"", "\"Up\tearly\"", "\"Up \\\"early\\\" now\""})
  void quotesThatAreNeededOrGuardedEnclose(String motto) throws IOException {
    assertThat(Sample.read(folder, DUMP.formatted(motto)).rows().getLast())
        .matches("3: \\{'title':'Baker','motto':'Up.*early.*'}");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {SQL, "-- MySQL dump 10.13\nINSERT INTO jobs VALUES (1);", "/*!40101 SET x=1 */;"})
  void sqlIsRefusedByName(String sql) {
    assertThatThrownBy(() -> Sample.read(folder, sql)).hasMessageContainingAll("SQL", "COPY");
  }

  @Test
  void anotherTableIsNotLoadedAfterTheFirst() {
    assertThatThrownBy(() -> Sample.read(folder, SQL, shape(7, List.of("id", "title"), null)))
        .hasMessageContaining("SQL");
  }

  @Test
  void marksAloneAreNoHeadings() {
    assertThatThrownBy(() -> Sample.read(folder, "***\nOur jobs\nCook\n"))
        .hasMessageContaining("may not be the headings");
  }

  @Test
  void aRuleUnderTheHeadingsIsNoListing() throws IOException {
    assertThat(Sample.read(folder, "title,city\n-----,----\nCook,York\n").rows())
        .hasSize(2)
        .first()
        .asString()
        .startsWith("2: it looks like");
  }

  private static Shape shape(int skipLines, List<String> columns, @Nullable Boolean quotes) {
    return new Shape(
        null, null, skipLines, columns, false, quotes, null, List.of(), null, false, null,
        Map.of());
  }
}
