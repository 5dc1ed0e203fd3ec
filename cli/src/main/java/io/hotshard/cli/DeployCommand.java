package io.hotshard.cli;

import io.hotshard.server.application.LoadedApplication;
import io.hotshard.server.deploy.Deployer;
import java.io.IOException;
import java.nio.file.Path;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "deploy", description = "Replaces the application while the cluster serves. Requires the admin token.")
@SuppressWarnings("NullAway.Init") // picocli injects the fields.
final class DeployCommand extends ClusterCommand {
    @Parameters(paramLabel = "JAR", description = "The new version, or an earlier one to roll back to.")
    private Path jarFile;

    @Option(names = "--allow-removals", description = "Accepts a jar that lacks functions, tables or last fields.")
    private boolean allowRemovals;

    @Option(names = "--allow-missing-classes", description = "Accepts a jar that lacks optional dependencies.")
    private boolean allowMissingClasses;

    @Override
    public Integer call() throws IOException {
        Deployer deployer = new Deployer(readClusterFile(), getErrorOutput()::println);
        long version = deployer.deployJar(LoadedApplication.readJar(jarFile), allowRemovals, allowMissingClasses);
        getOutput().println("Deployed " + jarFile + " as version " + version + ".");
        return SUCCESS;
    }
}
