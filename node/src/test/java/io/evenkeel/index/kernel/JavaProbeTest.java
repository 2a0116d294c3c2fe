package io.evenkeel.index.kernel;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.URISyntaxException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class JavaProbeTest {
  private static final String VECTORS = "--add-modules=jdk.incubator.vector";
  private static final String UNSAFE = "--sun-misc-unsafe-memory-access=";

  public static void main(String[] none) {
    JavaProbe.check();
    System.out.println("it passed");
  }

  @Test
  void itNamesWhatAJavaLacks() throws IOException {
    assertThat(outputWith(VECTORS, UNSAFE + "allow")).contains("it passed");
    assertThat(outputWith(VECTORS, UNSAFE + "deny"))
        .contains("needs memory access by sun.misc.Unsafe");
    assertThat(outputWith("-Dnone", UNSAFE + "allow")).contains("needs Java 25's Vector API");
  }

  @Test
  void itLooksAtEveryClassThatUsesVectors() throws IOException, URISyntaxException {
    Path index =
        Path.of(JavaProbe.class.getResource("JavaProbe.class").toURI()).getParent().getParent();
    List<String> users = new ArrayList<>();
    try (Stream<Path> files = Files.walk(index)) {
      for (Path file : files.filter(Files::isRegularFile).toList()) {
        if (Files.readString(file, ISO_8859_1).contains("Ljdk/incubator/vector/")) {
          users.add(index.relativize(file).toString().replace(".class", ""));
        }
      }
    }

    assertThat(JavaProbe.VECTOR_USERS).containsExactlyInAnyOrderElementsOf(users);
  }

  private static String outputWith(String vectors, String unsafe) throws IOException {
    String java = Path.of(System.getProperty("java.home"), "bin", "java").toString();
    String classes = System.getProperty("java.class.path");
    Process process =
        new ProcessBuilder(java, vectors, unsafe, "-cp", classes, JavaProbeTest.class.getName())
            .redirectErrorStream(true)
            .start();
    return new String(process.getInputStream().readAllBytes(), UTF_8);
  }
}
