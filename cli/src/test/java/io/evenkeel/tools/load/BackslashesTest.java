package io.evenkeel.tools.load;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** In these tables a slash stands for a backslash, and a bar for a tab. */
class BackslashesTest {
  private static final String DUMP = "id|text|pay\n1|Cook|/N\n";

  @TempDir Path folder;

  @Test
  void aDumpsEscapesAreReadWhereverItsSignsStand() throws IOException {
    String rows = "id|text|pay\n1|a/r/nb/tc//new/n|1\n" + "2|d|1\n".repeat(99) + "3|/N|1";

    assertThat(texts(rows, null)).startsWith("a\r\nb\tc\\new").endsWith("");
  }

  @Test
  void soAreTheRareOnes() throws IOException {
    assertThat(texts(DUMP + "2|a/vb//v///vc/0d/'|1\n", null)).endsWith("a\013b\\v\\\013c\0d'");
  }

  @Test
  void aTextThatLooksLikeNoValueIsKept() throws IOException {
    assertThat(texts(DUMP + "2|//N|1\n3|/N|1\n4|a/Nb|1\n", true)).endsWith("\\N", "", "a\\Nb");
  }

  @Test
  void aBackslashMayGuardARealTabOrLineBreak() throws IOException {
    assertThat(texts(DUMP + "2|a/\nb/|c|1\n3|d|2\n", null)).containsExactly("Cook", "a\nb\tc", "d");
  }

  /** {@code INTO OUTFILE} guards the line feed, and {@code mysql --batch} spells it. */
  @Test
  void aBareCarriageReturnEndsNoRowOfADump() throws IOException {
    assertThat(texts(DUMP + "2|a\r/\nb|1\n3|c\r/nd\re|1\r\n4|f|1\r", null))
        .containsExactly("Cook", "a\r\nb", "c\r\nd\re", "f");
  }

  @Test
  void aGuardedLineFeedDoesNotSayHowRowsEnd() throws IOException {
    assertThat(texts(DUMP.replace('\n', '\r') + "2|a/\nb|1\r3|c|1\r", null))
        .containsExactly("Cook", "a\nb", "c");
  }

  @Test
  void unlessItHasNoLineFeeds() throws IOException {
    assertThat(texts((DUMP + "2|a/nb|1\n").replace('\n', '\r'), null))
        .containsExactly("Cook", "a\nb");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "id|text|pay\n1|C:/new|1\n",
        "id,text,pay\n1,C:/new,/N\n",
        "id|text|pay\n1|C:/new|/N\n2|R/D|1\n"
      })
  void aTableWithSomeSignsOfADumpIsAskedAbout(String table) throws IOException {
    assertThatThrownBy(() -> texts(table, null)).hasMessageContainingAll("line 2", "--no-escapes");
    assertThat(texts(table, true)).startsWith("C:\new");
    assertThat(texts(table, false)).startsWith("C:\\new");
  }

  @ParameterizedTest
  @ValueSource(strings = {"id,text\n1,C:/new\n", "id|text\n1|C:/new\n2|C:/Users\n"})
  void anyOtherTableKeepsItsBackslashes(String table) throws IOException {
    assertThat(texts(table, null)).startsWith("C:\\new");
  }

  @Test
  void escapesOutlastTheEndsOfBuffers() throws IOException {
    String row = "2|a//b\r/\nc/|d/n/ne|1\r\n";

    assertThat(texts(DUMP + row.repeat(20_000), null))
        .hasSize(20_001)
        .containsOnly("Cook", "a\\b\r\nc\td\n\ne");
  }

  @Test
  void aQuoteSwallowsNoRowsOfADump() {
    assertThatThrownBy(() -> texts(DUMP + "2|\"We/nput|1\n3|Lunch|1\n4|27\"|1\n", null))
        .hasMessageContaining("--no-quotes");
  }

  private List<String> texts(String table, @Nullable Boolean escapes) throws IOException {
    Path file =
        Files.writeString(folder.resolve("table"), table.replace('/', '\\').replace('|', '\t'));
    var shape =
        new Shape(
            null, null, 0, List.of(), false, null, escapes, List.of(), null, false, null, Map.of());
    var texts = new ArrayList<String>();
    new ListingFile(file, StandardCharsets.UTF_8, shape)
        .read(
            "Reading",
            row -> {
              assertThat(row).isNotInstanceOf(FileRow.Unreadable.class);
              if (row instanceof FileRow.Listing listing) {
                texts.add(listing.fields().path("text").asText());
              }
            });
    return texts;
  }
}
