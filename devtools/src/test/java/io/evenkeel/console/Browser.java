package io.evenkeel.console;

import static org.assertj.core.api.Assertions.assertThat;

import io.evenkeel.runtime.Wait;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Stream;
import org.openqa.selenium.OutputType;
import org.openqa.selenium.chrome.ChromeDriver;
import org.openqa.selenium.chrome.ChromeDriverService;
import org.openqa.selenium.chrome.ChromeOptions;

/** Headless Chromium, which leaves a screenshot in {@code target} when it is closed. */
final class Browser implements AutoCloseable {
  private final ChromeDriver driver;
  private final String screenshot;

  /** Both programs are named, or Selenium would try to download them. */
  Browser(Path profile, String screenshot) {
    this.screenshot = screenshot;
    var options =
        new ChromeOptions()
            .setBinary(onPath("chromium"))
            .addArguments(
                "--headless",
                "--disable-gpu",
                "--disable-quic",
                "--no-first-run",
                "--disable-background-networking",
                "--disable-component-update",
                "--disable-sync",
                "--window-size=1400,1200",
                "--user-data-dir=" + profile);
    if (System.getProperty("user.name").equals("root")) {
      options.addArguments("--no-sandbox");
    }
    var service =
        new ChromeDriverService.Builder()
            .usingDriverExecutable(onPath("chromedriver"))
            .withLogFile(new File("target/chromium.log"))
            .build();
    driver = new ChromeDriver(service, options);
  }

  private static File onPath(String program) {
    return Stream.of(System.getenv("PATH").split(":", -1))
        .map(folder -> new File(folder, program))
        .filter(File::canExecute)
        .findFirst()
        .orElseThrow(() -> new IllegalStateException(program + " is not on the PATH"));
  }

  void open(String url) {
    driver.get(url);
  }

  /** Waits until the page's markup has all the parts at once, and returns that markup. */
  String assertComesToShow(String... parts) {
    var page = new AtomicReference<String>();
    var _ =
        Wait.until(
            Duration.ofMinutes(2),
            () -> {
              page.set(driver.getPageSource());
              return Stream.of(parts).allMatch(page.get()::contains);
            });
    assertThat(page.get()).contains(parts);
    return page.get();
  }

  @Override
  public void close() throws IOException {
    try {
      Files.write(Path.of("target", screenshot), driver.getScreenshotAs(OutputType.BYTES));
    } finally {
      driver.quit();
    }
  }
}
