package io.evenkeel.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.evenkeel.testing.Launcher;
import io.evenkeel.testing.TestCluster;
import io.evenkeel.tools.client.Request;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PinIT {
  private static final String PATH = "/_evenkeel/pinned";

  private final TestCluster cluster = TestCluster.shared();
  private final String url = "--url=" + cluster.url();

  @AfterEach
  void unpinAll() {
    cluster.client().send(Request.of("DELETE", PATH, Map.of("words", pinned()))).orThrow();
  }

  @Test
  void theListPinsTheSameWordsAgain(@TempDir Path folder) throws IOException {
    List<String> words =
        List.of("nurse", "city=New York ", "a=" + "é".repeat(254), "b=x\ny\u0085\u202E", "\"c\"");
    cluster.client().send(Request.put(PATH, Map.of("words", words))).orThrow();
    Path list = Files.writeString(folder.resolve("pinned.txt"), Launcher.succeed("pin", url));
    unpinAll();

    Launcher.succeed("pin", "--from", list, url);

    assertThat(pinned()).containsExactlyInAnyOrderElementsOf(words);
  }

  @Test
  void aLocaleThatIsNotInstalledSpoilsNoWord() {
    cluster.client().send(Request.put(PATH, Map.of("words", List.of("infirmière")))).orThrow();

    assertThat(Launcher.runWith(Map.of("LC_ALL", "xx_XX.UTF-8"), "pin", url).out())
        .contains("infirmière");
  }

  @Test
  void aListThatWasSavedOnWindowsPinsTheSameWords(@TempDir Path folder) throws IOException {
    Path list = Files.writeString(folder.resolve("pinned.txt"), "\uFEFFnurse\r\ncook\r\n");

    Launcher.succeed("pin", "--from", list, url);

    assertThat(pinned()).containsExactlyInAnyOrder("nurse", "cook");
  }

  @Test
  void aWordThatNoListingCouldHaveIsRefused() {
    cluster.send("PUT", "/jobs/_doc/1", "{\"title\": \"Nurse\", \"city\": \"Austin\"}").orThrow();

    assertThat(Launcher.run("pin", "Nurse", url).err()).contains("indexed as 'nurse'");
    assertThat(Launcher.run("pin", "city=Austin", url).err()).contains("not a keyword");
    Launcher.succeed("pin", "cook", url);

    assertThat(pinned()).containsExactly("cook");
  }

  private List<String> pinned() {
    JsonNode words = cluster.send("GET", PATH, "").orThrow().json().get("words");
    return words.valueStream().map(JsonNode::asText).toList();
  }
}
