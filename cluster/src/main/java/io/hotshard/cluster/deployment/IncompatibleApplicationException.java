package io.hotshard.cluster.deployment;

/** The application of a node's configuration would misread the cluster's data or fail its calls, so the node must stop. */
public final class IncompatibleApplicationException extends Exception {
    private static final long serialVersionUID = 1;

    public IncompatibleApplicationException(ApplicationDescriptor application, String problems) {
        super((application.jar() == null ? "the bundled application" : "the node's application jar")
                + " is incompatible with versions that this cluster has run:" + problems
                + "\nRestore the previous " + (application.jar() == null ? "release or applicationJar" : "jar")
                + ", and change the application with 'hotshard deploy'.");
    }

    public IncompatibleApplicationException(String jarProblem) {
        super("the node's application jar is refused, because " + jarProblem
                + "\nRestore the previous jar, and change the application with 'hotshard deploy'.");
    }
}
