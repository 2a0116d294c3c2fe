package io.evenkeel;

import static org.assertj.core.api.Assertions.assertThat;

import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.regex.Pattern;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** Holds the packages to the tables in docs/architecture.md. */
class ArchitectureTest {
  private static final String ROOT = "io.evenkeel.";
  private static final String TOOLS = ROOT + "tools.";
  private static final Pattern ROW = Pattern.compile("(?m)^\\| `([a-z.]+)` \\|");

  /** What tools may share with the cluster: sockets, hashing and settings. */
  private static final Set<String> PLUMBING = Set.of("wire", "runtime", "config", "net");

  private static final Map<String, Set<String>> USES = new TreeMap<>();
  private static String page;

  @BeforeAll
  static void read() throws IOException {
    String whole = Files.readString(Path.of("docs/architecture.md"));
    page = whole.substring(whole.indexOf("## Packages"));
    for (JavaClass type :
        new ClassFileImporter()
            .withImportOption(new ImportOption.DoNotIncludeTests())
            .withImportOption(location -> !location.contains("-tests.jar"))
            .importPackages("io.evenkeel")) {
      Set<String> used = USES.computeIfAbsent(topPackage(type), _ -> new TreeSet<>());
      type.getDirectDependenciesFromSelf().stream()
          .map(dependency -> dependency.getTargetClass().getBaseComponentType())
          .filter(target -> target.getName().startsWith(ROOT))
          .forEach(target -> used.add(topPackage(target)));
    }
  }

  @Test
  void thePageListsEveryPackageAndNoOther() {
    assertThat(rows(page)).containsExactlyInAnyOrderElementsOf(USES.keySet());
  }

  @Test
  void aPackageUsesOnlyThoseAboveIt() {
    List<String> order = rows(page);
    USES.forEach(
        (name, used) ->
            assertThat(used).as(name).isSubsetOf(order.subList(0, order.indexOf(name) + 1)));
  }

  @Test
  void toolsShareNoLogicWithTheClusterThatTheyCheck() {
    List<String> tools =
        rows(page.substring(page.indexOf("### Tools"), page.indexOf("### Commands")));
    assertThat(tools).isNotEmpty();
    // It prepares the nodes' folders, and so must know what goes in them.
    for (String tool : tools.stream().filter(name -> !name.equals("tools.local")).toList()) {
      assertThat(USES.getOrDefault(tool, Set.of()))
          .as(tool)
          .allMatch(used -> tools.contains(used) || PLUMBING.contains(used));
    }
  }

  private static List<String> rows(String text) {
    return ROW.matcher(text).results().map(row -> row.group(1)).toList();
  }

  private static String topPackage(JavaClass type) {
    String name = type.getName();
    String parent = name.startsWith(TOOLS) ? TOOLS : ROOT;
    return name.substring(ROOT.length(), name.indexOf('.', parent.length()));
  }
}
