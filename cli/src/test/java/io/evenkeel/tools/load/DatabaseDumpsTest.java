package io.evenkeel.tools.load;

import static io.evenkeel.tools.load.Readings.writtenUnlessRefused;
import static org.assertj.core.api.Assertions.assertThat;

import io.evenkeel.testing.KnownBug;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A database's text dump gives the values that the database held, or is refused. */
class DatabaseDumpsTest {
  @TempDir Path folder;

  @Test
  @KnownBug(value = "dump-loses-its-quotes", failsAt = "the quoted value")
  void quotesAroundAValueArePartOfIt() throws IOException {
    String dump = "title\tmotto\nCook\t\\N\nBaker\t%s\n";
    assertThat(Sample.read(folder, dump.formatted("Up\\tearly")).rows())
        .endsWith("3: {'title':'Baker','motto':'Up\\tearly'}");

    assertThat(
            writtenUnlessRefused(
                "quotes", () -> Sample.read(folder, dump.formatted("\"Up early\""))))
        .filteredOn(row -> row.contains("Baker"))
        .as("the quoted value")
        .isSubsetOf("3: {'title':'Baker','motto':'\\'Up early\\''}");
  }

  @Test
  @KnownBug(value = "pg-dump-loads-its-sql", failsAt = "the lines of SQL")
  void theStatementsAroundATableAreNoListings() throws IOException {
    String dump =
        """
        --
        -- PostgreSQL database dump
        --

        SET lock_timeout = 0;
        SET client_encoding = 'UTF8';
        SET row_security = off;

        --
        -- Data for Name: jobs; Type: TABLE DATA; Schema: public; Owner: board
        --

        COPY public.jobs (id, title) FROM stdin;
        1\tCook
        2\tBaker
        \\.

        --
        -- PostgreSQL database dump complete
        --
        """;

    assertThat(writtenUnlessRefused("", () -> Sample.read(folder, dump)))
        .as("the lines of SQL")
        .allMatch(row -> row.contains("'title':"));
  }
}
