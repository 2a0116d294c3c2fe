package io.evenkeel.rest.spec;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.MissingNode;
import com.fasterxml.jackson.dataformat.yaml.YAMLMapper;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** OpenSearch's API descriptions and YAML tests, read from its {@code rest-api-spec} jar. */
final class SpecFiles implements AutoCloseable {
  /** One test, with its file's set-up steps in front of its own. */
  record Case(String suite, String name, List<JsonNode> steps) {}

  static final ObjectMapper JSON = new ObjectMapper();
  static final YAMLMapper YAML = new YAMLMapper();

  private final FileSystem jar;

  SpecFiles() throws IOException {
    jar =
        FileSystems.newFileSystem(
            URI.create(getClass().getResource("/rest-api-spec/api/bulk.json").toString()),
            Map.of());
  }

  /** The paths and methods of an API such as {@code indices.create}. */
  JsonNode paths(String api) {
    Path file = jar.getPath("/rest-api-spec/api", api + ".json");
    try {
      return Files.exists(file)
          ? JSON.readTree(Files.readAllBytes(file)).path(api).at("/url/paths")
          : MissingNode.getInstance();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  List<Case> cases(String suite) throws IOException {
    var cases = new ArrayList<Case>();
    try (Stream<Path> files = Files.list(jar.getPath("/rest-api-spec/test", suite))) {
      for (Path file : files.filter(path -> path.toString().endsWith(".yml")).sorted().toList()) {
        Map<String, JsonNode> sections = sections(file);
        JsonNode setup = sections.getOrDefault("setup", MissingNode.getInstance());
        sections.keySet().removeAll(List.of("setup", "teardown"));
        sections.forEach(
            (title, steps) ->
                cases.add(
                    new Case(
                        suite,
                        suite + "/" + file.getFileName() + ": " + title.strip(),
                        Stream.concat(setup.valueStream(), steps.valueStream()).toList())));
      }
    }
    return cases;
  }

  private static Map<String, JsonNode> sections(Path file) throws IOException {
    var sections = new LinkedHashMap<String, JsonNode>();
    for (JsonNode document :
        YAML.readerFor(JsonNode.class).<JsonNode>readValues(Files.readAllBytes(file)).readAll()) {
      document.forEachEntry(sections::put);
    }
    return sections;
  }

  @Override
  public void close() throws IOException {
    jar.close();
  }
}
